//! A measurement: many nodes start at once. Each has its real listener and control thread, and no runtime.
//!
//! The five voters are processes that share the first core, so each has a fifth of one. The others have the rest.
//!
//! `STORM=2000 cargo test --release -p hopstep-control --lib -- --ignored --nocapture a_storm`

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use hopstep_net::{Credential, Listener};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::crowd::{config_of, node_credential};
use crate::{Control, Event};

const VOTERS: usize = 5;
/// A process may have only so many files.
const NODES_IN_A_PROCESS: usize = 400;
const PATIENCE: Duration = Duration::from_secs(90);
const REST: Duration = Duration::from_secs(5);

/// A process with some of the nodes. They start at the first line of its input, and it ends with that input.
struct Part(Child);

impl Part {
    fn open(folder: &Path, nodes: Range<usize>, cores: &CpuSet, news: &mpsc::Sender<String>) -> Self {
        sched_setaffinity(None, cores).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--ignored", "--nocapture", "--exact", "storm::a_storm_of_joiners"]);
        command.env("STORM_FOLDER", folder).env("STORM_PART", format!("{} {}", nodes.start, nodes.end));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
        lines.find(|line| line.ends_with("ready")).unwrap();
        let news = news.clone();
        thread::spawn(move || lines.try_for_each(|line| news.send(line)));
        Self(child)
    }

    fn start(&mut self) {
        writeln!(self.0.stdin.as_ref().unwrap()).unwrap();
    }

    /// Its CPU time in seconds, and the MB that it has written.
    fn costs(&self) -> [f64; 2] {
        let read = |file| fs::read_to_string(format!("/proc/{}/{file}", self.0.id())).unwrap();
        let number = |text: &str, place| text.split_whitespace().nth(place).unwrap().parse::<f64>().unwrap();
        let stat = read("stat");
        [(number(&stat, 13) + number(&stat, 14)) / 100.0, number(&read("io"), 3) / 1e6]
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

async fn play_part(folder: &Path, nodes: Range<usize>) {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let credential = Credential::load(&folder.join("credential")).unwrap();
    let join = Vec::from_iter(fs::read_to_string(folder.join("join")).unwrap().lines().map(str::to_owned));
    let bind = |index| Listener::bind(join.get(index).map_or("127.0.0.1:0", String::as_str), &credential);
    let doors = Vec::from_iter(nodes.map(|index| (index, bind(index).unwrap())));
    println!("ready");
    let next_line = || tokio::task::spawn_blocking(|| std::io::stdin().lines().next());
    next_line().await.unwrap();
    for (index, (listener, incoming)) in doors {
        let mut config = config_of(index, listener.local_addr().to_string(), folder, &credential, &join);
        (config.me.zone, config.me.memory) = (format!("zone-{}", index % 3).into(), 4 << 30);
        (config.me.version, config.me.pid) = (env!("CARGO_PKG_VERSION").into(), rand::random::<u16>().into());
        let (control, mut events) = Control::start(config, incoming).unwrap();
        tokio::spawn(async move {
            let _listener = listener;
            while let Some(event) = events.recv().await {
                match event {
                    Event::Joined => println!("joined"),
                    Event::Member(member) if index == 1 && !member.up => println!("lost {}", member.name),
                    Event::Member(_) if index == 1 => {
                        println!("term {}", control.life.leader.borrow().map_or(0, |it| it.leader_id.term))
                    }
                    _ => {}
                }
            }
        });
    }
    next_line().await.unwrap();
    std::process::exit(0);
}

/// The connections that have been accepted in this network namespace.
fn accepted() -> u64 {
    let page = fs::read_to_string("/proc/net/snmp").unwrap();
    let row = page.lines().rfind(|line| line.starts_with("Tcp:")).unwrap();
    row.split_whitespace().nth(6).unwrap().parse().unwrap()
}

#[tokio::test]
#[ignore = "a measurement"]
async fn a_storm_of_joiners() {
    if let Ok(part) = env::var("STORM_PART") {
        let (first, end) = part.split_once(' ').unwrap();
        let folder = PathBuf::from(env::var("STORM_FOLDER").unwrap());
        return play_part(&folder, first.parse().unwrap()..end.parse().unwrap()).await;
    }
    let size: usize = env::var("STORM").map_or(1000, |size| size.parse().unwrap());
    let (folder, (teller, news)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let folder = folder.path();
    node_credential().save(&folder.join("credential")).unwrap();
    let ports = [(); VOTERS].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    fs::write(folder.join("join"), ports.map(|it| it.local_addr().unwrap().to_string()).join("\n")).unwrap();
    let (mut others, mut first) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    let core = (0..CpuSet::MAX_CPU).find(|core| others.is_set(*core)).unwrap();
    first.set(core);
    others.unset(core);

    let mut voters = Vec::from_iter((0..VOTERS).map(|it| Part::open(folder, it..it + 1, &first, &teller)));
    let mut doomed = Part::open(folder, VOTERS..VOTERS + 1, &others, &teller);
    for part in voters.iter_mut().chain([&mut doomed]) {
        part.start();
        while news.recv().unwrap() != "joined" {}
    }
    let starts = (VOTERS + 1..size).step_by(NODES_IN_A_PROCESS);
    let open = |at: usize| Part::open(folder, at..size.min(at + NODES_IN_A_PROCESS), &others, &teller);
    let mut crowd = Vec::from_iter(starts.map(open));
    thread::sleep(REST);
    news.try_iter().for_each(drop);

    let costs = || Vec::from_iter(voters.iter().map(Part::costs));
    let since = |before: &[[f64; 2]], which: usize| {
        Vec::from_iter(costs().iter().zip(before).map(|(now, then)| now[which] - then[which]))
    };
    let (began, before, calls) = (Instant::now(), costs(), accepted());
    crowd.iter_mut().for_each(Part::start);
    let (mut joined, mut evicted, mut terms) = (VOTERS + 1, 0, Vec::new());
    let (mut frozen_at, mut found_after) = (None, None);
    while joined < size
        && let Ok(line) = news.recv_timeout(PATIENCE.saturating_sub(began.elapsed()))
    {
        match line.split_once(' ') {
            Some(("lost", name)) if name == format!("n{VOTERS}") => {
                found_after = frozen_at.map(|at: Instant| at.elapsed())
            }
            Some(("lost", _)) => evicted += 1,
            Some(("term", term)) => terms.extend(Some(term.to_owned()).filter(|it| Some(it) != terms.last())),
            _ => joined += usize::from(line == "joined"),
        }
        if joined > size / 4 && frozen_at.is_none() {
            kill_process(Pid::from_child(&doomed.0), Signal::STOP).unwrap();
            frozen_at = Some(Instant::now());
        }
    }
    println!("{joined} joined in {:.1?}, {evicted} were wrongly evicted, terms {terms:?}", began.elapsed());
    println!("a node that froze meanwhile was evicted after {found_after:.1?}");
    println!("voters' CPU: {:.1?} s, and they wrote {:.0?} MB", since(&before, 0), since(&before, 1));
    println!("connections for each joiner: {:.1}", (accepted() - calls) as f64 / size as f64);
    println!("the joiners' CPU: {:.1} s", crowd.iter().map(|it| it.costs()[0]).sum::<f64>());
    thread::sleep(REST);
    let before = costs();
    thread::sleep(REST);
    let shares = since(&before, 0).into_iter().map(|cpu| 100.0 * cpu / REST.as_secs_f64());
    let lost = news.try_iter().filter(|line| line.starts_with("lost")).count();
    println!("at rest: {:.1?}% of a core, and {lost} more were evicted", Vec::from_iter(shares));
}
