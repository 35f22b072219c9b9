"""`hopstep web`, over HTTP and in a real browser."""

import contextlib
import ctypes
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
from urllib.parse import urlsplit

import pytest

import hopstep
from hopstep.debug import Session
from support import HOPSTEP, PATIENCE, eventually, run_hopstep

pytestmark = pytest.mark.debugger

MARKUP = "<img src=x><b>bold</b>"


@contextlib.contextmanager
def serving(cluster):
    command = [*HOPSTEP, "web", "--cluster", cluster]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            yield server.stdout.readline().strip()
        finally:
            server.kill()


def fetch(site, path, **headers):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(site).netloc)) as connection:
        connection.request("GET", path.replace("TOKEN", urlsplit(site).query), headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


@pytest.fixture
def nodes(make_cluster, request):
    return make_cluster(getattr(request, "param", 2), 2, node="n0")


@pytest.fixture
def site(nodes):
    with serving(nodes) as url:
        yield url


@pytest.fixture
def page(site):
    api = pytest.importorskip("playwright.sync_api")
    chromium = shutil.which("chromium") or pytest.skip("chromium is not on the PATH")
    with api.sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        page.set_default_timeout(60_000)
        errors, requests = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: requests.append(request.url))
        yield page
    assert not errors and {urlsplit(it).netloc for it in requests} == {urlsplit(site).netloc}


def see(page, text):
    page.get_by_text(text).first.wait_for()


def words(element):
    return " ".join(element.inner_text().split())


@hopstep.remote
def quote(lane):
    print("quoting", lane)
    return lane


@hopstep.remote
def price(lanes):
    return len(hopstep.get([quote.options(node="n1").remote(lane) for lane in lanes]))


def wait_for_the_carrier():
    time.sleep(3600)  # <b>as text</b>


@hopstep.remote
def hang():
    print("calling the carrier", flush=True)
    wait_for_the_carrier()


@hopstep.remote(max_retries=0)
def crash(note):
    ctypes.memset(0, 0, 1)


def test_nothing_is_served_without_the_token_or_to_another_host(site):
    for path in ("/", "/app.js", "/api/cluster", "/api/failures/all", "/chart/rate"):
        assert fetch(site, f"{path}?TOKEN")[0] == 200
        assert fetch(site, f"{path}?TOKEN", Host="localhost:9")[0] == 200
        assert fetch(site, f"{path}?TOKEN", Host="127.0.0.1.example")[0] == 403
        assert {fetch(site, path + it)[0] for it in ("", "?token=", "?TOKEN0")} == {403}
    status, text = fetch(site, "/api/tasks/nonsense?TOKEN")
    assert status == 404 and "nonsense" in json.loads(text)["error"]


def test_it_shows_a_lost_node_and_outlives_a_restart_of_the_cluster(make_cluster):
    cluster = make_cluster(3, 1, connect=False)
    with serving(cluster) as site:

        def answering():
            view = json.loads(fetch(site, "/api/cluster?TOKEN")[1])
            loads = {it["name"] for it in view.get("top", {"nodes": []})["nodes"] if it["answered"]}
            nodes = view.get("status", {"nodes": []})["nodes"]
            return [it["pid"] for it in nodes if it["state"] == "up" and it["name"] in loads]

        cluster.kill("n2")
        eventually(lambda: answering() == [cluster.pid("n0"), cluster.pid("n1")], timeout=45)
        cluster.kill("n0", "n1")
        cluster.up()
        eventually(lambda: answering() == [cluster.pid(f"n{it}") for it in range(3)], timeout=60)


def test_a_hang_leads_from_the_first_page_to_its_line_and_its_log(site, page):
    job = hopstep.job(_ref := hang.remote()).id
    page.goto(site)
    page.get_by_role("link", name="hang").click()
    for text in ("in wait_for_the_carrier", "calling the carrier", f"debug --attach {job}"):
        see(page, text)
    see(page, "time.sleep(3600)  # <b>as text</b>")
    page.get_by_role("link", name="its job").click()
    page.locator(".row.running").wait_for()


def test_a_crash_leads_to_its_line_and_its_text_stays_text(site, page):
    hopstep.wait([crash.remote(MARKUP)], timeout=PATIENCE)
    page.goto(site)
    page.get_by_role("link", name="Failures").click()
    for text in (re.compile(r"line \d+, in crash"), MARKUP, "hopstep debug --replay"):
        see(page, text)
    assert page.locator("main img, main b").count() == 0


def test_a_slow_function_shows_where_its_time_goes(site, page):
    @hopstep.remote
    def ask_customs():
        time.sleep(1.2)

    page.goto(site)
    hopstep.get(ask_customs.remote(), timeout=PATIENCE)
    waits = page.locator("tr:has(td:first-child:text-is('ask_customs')) td:last-child")
    waits.filter(has_text=re.compile(r"\d s$")).wait_for()
    page.locator("img").first.evaluate("image => image.decode().catch(() => image.decode())")


def test_any_task_of_a_recorded_job_has_a_link_of_its_own(site, page):
    ref = price.options(record=True, node="n0").remote([*range(500), MARKUP])
    hopstep.get(ref, timeout=PATIENCE)
    page.goto(f"{site}#/jobs")
    page.get_by_role("link", name="price(").click()
    see(page, "tasks: 502 · machines: 2")
    assert page.locator(".row").count() < 200
    page.evaluate("new Promise(requestAnimationFrame)")
    page.locator(".tree").evaluate("tree => tree.scrollTop = tree.scrollHeight")
    page.locator(".row", has_text=f"quote('{MARKUP}')").click()
    page.reload()
    for text in (f"→ '{MARKUP}'", f"quoting {MARKUP}", f"debug --job {page.url.split('/')[-1]}"):
        see(page, text)
    page.locator(".row.chosen .bar").wait_for()
    assert re.match(r"Call Machine State Result 0 [\d.]+ m?s", words(page.locator(".headings")))
    assert page.locator(".row.chosen .before").bounding_box()["width"] > 0
    assert page.locator("main img, main b").count() == 0
    page.get_by_role("searchbox").fill("QUOTE(317")
    assert [it[:10] for it in map(str.strip, page.locator(".row").all_inner_texts())] == [
        "quote(317)"
    ]


def test_a_jobs_page_says_which_tasks_it_lacks(site, page):
    @hopstep.remote(record=True)
    def hides_its_child():
        hopstep.get(quote.options(record=False).remote(1))

    hopstep.get(ref := hides_its_child.remote(), timeout=PATIENCE)
    page.goto(f"{site}#/job/{hopstep.job(ref).id}")
    see(page, "the list lacks 1 of the job's tasks")


def test_a_label_or_the_start_of_an_id_leads_to_the_job(site, page):
    labels = {"order": "O-40123", "note": f"{MARKUP}\u202e /"}
    ref = price.options(labels=labels, record=True).remote(["A7"])
    other = price.options(labels={"order": "O-401230"}, record=True).remote(["B2"])
    hopstep.get([ref, other], timeout=PATIENCE)
    page.goto(site)
    box = page.get_by_label("Find by label")
    for text in ("order=O-40123", f"O-40123 {hopstep.job(ref).id[:6]}"):
        box.fill(text)
        box.press("Enter")
        see(page, f"Search: {text.replace(' ', '')}")
        see(page, "quoting A7")
        page.get_by_role("link", name="price(['A7'])").wait_for()
        assert "B2" not in page.inner_text("main") and not page.locator("main img, main b").count()
    page.get_by_role("link", name=f"note={MARKUP}\\u202e /").click()
    see(page, "Search: note=")
    page.get_by_role("link", name="price(['A7'])").click()
    see(page, f"price: job {hopstep.job(ref).id}")


@hopstep.remote(max_restarts=2)
class Ledger:
    def ping(self):
        print("the ledger is open")


@hopstep.remote
def book(order):
    return hopstep.get(hopstep.remote(check_credit).remote(order))


def check_credit(order):
    raise ValueError(order)


def test_actors_and_sessions_have_pages_of_their_own(site, page):
    ledger = Ledger.options(name=MARKUP).remote()
    hopstep.get(ledger.ping.remote(), timeout=PATIENCE)
    with Session() as session:
        session.break_at("quote")
        with session.marking():
            _ref = quote.remote("A7")
        stop = session.wait(PATIENCE)
        page.goto(f"{site}#/jobs")
        see(page, "quote('A7')")
        assert "Ledger" not in page.inner_text("main")
        page.get_by_role("link", name="Sessions").click()
        see(page, f"sessions --release {session.id}")
        assert words(page.locator("tr").last) == f"quote {stop.node} {stop.task_id}"
    page.get_by_role("link", name="Actors").click()
    see(page, "0 of 2")
    assert re.match(f"Ledger {MARKUP} operator n. alive", words(page.locator("tr").last))
    assert not page.locator("main img, main b").count()
    page.get_by_role("link", name="Ledger").click()
    see(page, "the ledger is open")


def test_a_callers_failures_are_charted_and_lead_to_their_cause_and_to_a_retry(site, page):
    def points(chart, colour):
        svg = fetch(site, f"/chart/{chart}?TOKEN")[1]
        lines = re.findall(f'<polyline [^>]*stroke="{colour}"[^>]*points="([^"]*)"', svg)
        return {point.split(",")[1] for line in lines for point in line.split()}

    job = hopstep.submit(book.options(labels={"order": "O-17"}), MARKUP, key=MARKUP)
    with pytest.raises(ValueError, match="bold"):
        job.result(PATIENCE)
    eventually(lambda: len(points("errors", "#D6453D")) == 2 and points("latency", "#D9820B"))
    page.goto(site)
    page.locator("tr:has(td:first-child:text-is('book')) a").click()
    for text in ("began in book", "× check_credit", f"hopstep retry {job.id}"):  # noqa: RUF001
        see(page, text)
    page.get_by_role("link", name="order=O-17").last.click()
    see(page, "Search: order=O-17")
    see(page, f"hopstep retry {job.id}")
    assert not page.locator("main img, main b").count()


def test_an_engineer_sees_no_actor_or_saved_job_of_anothers(make_cluster, tmp_path):
    cluster = make_cluster(1, 2)
    hopstep.get((_ledger := Ledger.options(name="secret").remote()).ping.remote(), timeout=PATIENCE)
    hopstep.submit(quote, "A7", key="secret").result(PATIENCE)
    run_hopstep("credentials", "issue", "bob", cluster=cluster, cwd=tmp_path)
    for file, count in (cluster, 1), (tmp_path / "bob/cluster.json", 0):
        with serving(file) as site:
            for view in "actors/all", "saved/%5B%5D":
                status, text = fetch(site, f"/api/{view}?TOKEN")
                assert (status, text.count("secret")) == (200, count)


@pytest.mark.parametrize("nodes", [3], indirect=True)
def test_every_listing_names_a_node_that_it_lacks(nodes, site, page):
    ref = crash.options(node="n2", labels={"order": "O-17"}).remote("")
    hopstep.wait([ref], timeout=PATIENCE)
    page.goto(f"{site}#/search/O-17")
    see(page, "× crash")  # noqa: RUF001
    nodes.kill("n2")
    nodes.wait_for_state("n2", "lost")
    for view in "jobs", "failures", "actors", "search/O-17":
        page.goto(f"{site}#/{view}")
        see(page, "Lost: n2. This page lacks")


@pytest.mark.parametrize(("view", "text"), [("actors", "Click a class"), ("cluster", "nodes up")])
def test_a_page_says_when_it_is_old(site, page, view, text):
    page.clock.install()
    page.goto(f"{site}#/{view}")
    see(page, text)
    see(page, "As of")
    page.route("**/api/cluster*", lambda _never_answered: None)
    page.clock.fast_forward(600_000)
    see(page, "this page is 10 min old")


def test_a_draining_node_is_shown_so_at_once(nodes, site, page):
    _ref = hang.options(node="n1").remote()
    eventually(
        lambda: (
            "calling the carrier" in run_hopstep("logs", hopstep.job(_ref).id, cluster=nodes).stdout
        )
    )
    os.kill(nodes.pid("n1"), signal.SIGTERM)

    def draining():
        top = json.loads(run_hopstep("top", "--json", cluster=nodes).stdout)
        return [it["name"] for it in top["nodes"] if it["draining"]]

    assert eventually(draining, PATIENCE) == ["n1"]
    page.goto(site)
    page.get_by_role("cell", name="draining").wait_for()


def test_each_failure_has_its_own_traceback_and_its_id_leads_there(site, page):
    @hopstep.remote(max_retries=0)
    def refuse(is_first):
        if is_first:
            raise ValueError("no credit")
        raise ValueError("no route")

    first = refuse.remote(True)
    hopstep.wait([first], timeout=PATIENCE)
    hopstep.wait([refuse.remote(False)], timeout=PATIENCE)
    page.goto(f"{site}#/failures")
    see(page, 'raise ValueError("no route")')
    page.get_by_role("button", name="Traceback").last.click()
    see(page, 'raise ValueError("no credit")')
    page.get_by_label("Find by label").fill(hopstep.job(first).id)
    page.get_by_label("Find by label").press("Enter")
    see(page, "Task or job")
    see(page, 'raise ValueError("no credit")')
    assert "no route" not in page.inner_text("main")


def test_a_link_to_a_task_that_has_left_the_tree_says_so(site, page):
    @hopstep.remote
    def quote_and_hang():
        hopstep.get(hopstep.remote(lambda: print("child", hopstep.current().task_id)).remote())
        wait_for_the_carrier()

    job = hopstep.job(_ref := quote_and_hang.remote()).id
    logged = lambda: fetch(site, f"/api/logs/{job}?TOKEN")[1]  # noqa: E731
    child = eventually(lambda: re.search(r"child ([\w-]+)", logged()), PATIENCE)[1]
    eventually(lambda: child not in fetch(site, f"/api/tasks/{job}?TOKEN")[1], PATIENCE)
    page.goto(f"{site}#/job/{job}/{child}")
    see(page, f"Task {child} is not in this tree")


def test_an_engineers_search_counts_only_the_hidden_failures_that_match(nodes, tmp_path):
    refs = [crash.options(labels={"order": f"O-{it}"}).remote("") for it in range(3)]
    hopstep.wait(refs, num_returns=3, timeout=PATIENCE)
    run_hopstep("credentials", "issue", "bob", cluster=nodes, cwd=tmp_path)
    done = run_hopstep(
        "failures", "--label=order=O-1", "--json", cluster=tmp_path / "bob/cluster.json"
    )
    assert json.loads(done.stdout)["hidden"] == 1
