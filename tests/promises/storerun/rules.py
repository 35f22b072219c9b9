"""What the manual promises of saved jobs, as rules for a record. Each yields its breaks."""

import itertools
from collections import Counter, defaultdict

UNKNOWN = "no saved job has the id"


def of(rows, *ops):
    return [row for row in rows if row["op"] in ops]


def answered(rows, *ops):
    return [row for row in of(rows, *ops) if "got" in row]


def by(field, rows):
    groups = defaultdict(list)
    for row in sorted(rows, key=lambda row: row["done"]):
        groups[row[field]].append(row)
    return groups


def binds(restores, earlier, later):
    """False if a restore came between the two, from a backup that began before the first ended."""
    return not any(
        it["backup"] < earlier["done"] and earlier["sent"] < it["done"] < later["done"]
        for it in restores
    )


def a_result_never_changes(rows):
    restores = of(rows, "restore")
    for reads in by("job", answered(rows, "result", "audit")).values():
        for earlier, later in itertools.combinations(reads, 2):
            if earlier["got"] != later["got"] and binds(restores, earlier, later):
                yield earlier, later


def a_saved_job_is_never_unknown(rows):
    restores, submits = of(rows, "restore"), by("got", answered(rows, "submit"))
    for read in of(rows, "result", "audit"):
        for submit in submits[read["job"]] if UNKNOWN in read.get("error", "") else []:
            if submit["done"] < read["sent"] and binds(restores, submit, read):
                yield submit, read


def the_first_job_with_a_key_is_the_job(rows):
    restores, submits = of(rows, "restore"), by("got", answered(rows, "submit"))
    tagged = {row["tag"]: row for row in of(rows, "submit")}
    for read in answered(rows, "result", "audit"):
        # A call that was under way as the clients were killed has no row.
        if winner := tagged.get(read["got"][0]):
            for submit in submits[read["job"]]:
                is_late = submit["done"] < winner["sent"] and binds(restores, submit, read)
                if is_late or winner.get("got", read["job"]) != read["job"]:
                    yield submit, winner, read


def a_key_names_one_job_and_no_key_a_new_one(rows):
    pairs = {(row["key"] or row["tag"], row["got"]) for row in answered(rows, "submit")}
    yield from (it for it, count in Counter(itertools.chain(*pairs)).items() if count > 1)


def nothing_is_saved_or_unknown_while_a_voter_is_missing(rows):
    unknown = [row for row in of(rows, "result") if UNKNOWN in row.get("error", "")]
    for wait, row in itertools.product(of(rows, "wait"), answered(rows, "submit") + unknown):
        if wait["sent"] < row["sent"] and row["done"] < wait["done"]:
            yield wait, row


def every_job_ends_and_a_fault_costs_only_time(rows):
    for row in rows:
        waits = () if row["op"] == "audit" else ("GetTimeoutError", "ConnectionError")
        if "error" in row and UNKNOWN not in row["error"] and not row["error"].startswith(waits):
            yield row


RULES = [
    a_result_never_changes,
    a_saved_job_is_never_unknown,
    the_first_job_with_a_key_is_the_job,
    a_key_names_one_job_and_no_key_a_new_one,
    nothing_is_saved_or_unknown_while_a_voter_is_missing,
    every_job_ends_and_a_fault_costs_only_time,
]


def judge(rows):
    return [(rule.__name__, found) for rule in RULES for found in rule(rows)]


def summary(rows):
    counts = Counter(f"{row['op']} {row.get('error', '').split(':')[0]}".strip() for row in rows)
    return ", ".join(f"{count} {what}" for what, count in sorted(counts.items()))
