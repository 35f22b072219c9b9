"""Writes the index from each entry's title and `Subject:` line. Run it by `make journal`."""

import re
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent
INDEX = "INDEX.md"
UNSORTED = "No subject"
SUBJECTS = (
    "The marker, steps and `follow`",
    "Attach, catch and a session's life",
    "Holds, timeouts and races",
    "Adoption and second copies",
    "The tracer and breakpoints",
    "Looking at values",
    "Records and copies",
    "Front ends and debugged scripts",
    "Scheduling, retries and cancelling",
    "Actors and resources",
    "Refs and large values",
    "Workers and their processes",
    "Memory",
    "Pickles, errors and a script's values",
    "Code, files and packages",
    "Module state",
    "Links and clients",
    "Membership and draining",
    "Saved jobs and their store",
    "Restarts, backups and recovery",
    "Operating and security",
    "Speed and its measurement",
    "Scale",
    "The simulation and fuzzing",
    "Checks from outside, and users' trials",
    "Tests and their reviews",
    "The code's structure, and its reviews",
    UNSORTED,
)
HEAD = """\
# Every entry, by subject

`make journal` writes this page from the entries, so do not edit it.
[The front page](README.md) has the decisions that are current.
The numbers have gaps, and are not in order of time. A title that ends in "(open)" is of a bug
that was open when it was written: the [known issues](../docs/known-issues.md) say what still is.
"""


def number(entry: Path) -> str:
    return entry.name.partition("-")[0]


def subject_and_row(entry: Path) -> tuple[str, str]:
    text = entry.read_text(encoding="utf-8")
    title = re.match(r"# (?:\d+\. )?(.+)", text)
    if not title:
        raise ValueError(f"{entry.name} does not begin with a title")
    named = re.search(r"^Subject: (.+)", text, re.MULTILINE)
    subject = named[1] if named else UNSORTED
    if subject not in SUBJECTS:
        raise ValueError(f"{entry.name} has the subject {subject!r}, which is not in SUBJECTS")
    return subject, f"- {number(entry)} [{title[1]}]({entry.name})"


def anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-")


def index(journal: Path) -> str:
    by_subject: dict[str, list[str]] = {subject: [] for subject in SUBJECTS}
    for entry in sorted(journal.glob("[0-9]*.md"), key=lambda it: (int(number(it)), it.name)):
        subject, row = subject_and_row(entry)
        by_subject[subject].append(row)
    used = {subject: rows for subject, rows in by_subject.items() if rows}
    lines = [HEAD, "| subject | entries |", "|---|---|"]
    lines += [
        f"| [{subject}](#{anchor(subject)}) | {len(rows)} |" for subject, rows in used.items()
    ]
    for subject, rows in used.items():
        lines += ["", f"## {subject}", "", *rows]
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    (JOURNAL / INDEX).write_text(index(JOURNAL), encoding="utf-8")
