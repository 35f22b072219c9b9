//! Reads what Python's `faulthandler` wrote as a worker died.

use hopstep_protocol::stacks::Frame;

use super::without_worker;

const REPORTED_SIGNALS: [&str; 5] = ["SIGSEGV", "SIGABRT", "SIGBUS", "SIGILL", "SIGFPE"];

/// The stack of the thread that crashed. If that ran no Python, the main thread's, which comes last.
///
/// A process that a task has forked writes to the same place. So only the last report counts, and only if the worker
/// died in a way that makes one.
pub fn frames_at_crash(written: &str, how: &str) -> Option<Vec<Frame>> {
    let (_, report) = written.rsplit_once("Fatal Python error: ")?;
    let threads = || report.split("\n\n").filter(|it| it.contains("(most recent call first)"));
    let thread = threads().find(|it| it.starts_with("Current thread")).or(threads().last())?;
    let frames = without_worker(thread.lines().filter_map(frame_in).collect());
    REPORTED_SIGNALS.iter().any(|signal| how.contains(signal)).then_some(frames)
}

fn frame_in(line: &str) -> Option<Frame> {
    let (file, rest) = line.strip_prefix("  File \"")?.rsplit_once("\", line ")?;
    let (line, function) = rest.split_once(" in ")?;
    Some(Frame {
        function: unescaped(function),
        file: unescaped(file),
        line: line.parse().unwrap_or(0),
        source: String::new(),
    })
}

/// It writes only ASCII, and leaves a backslash as it is.
fn unescaped(text: &str) -> String {
    let decode = |part: &str| {
        let digits = [('x', 2), ('u', 4), ('U', 8)].iter().find(|it| part.starts_with(it.0))?.1;
        let letter = char::from_u32(u32::from_str_radix(part.get(1..=digits)?, 16).ok()?)?;
        Some(format!("{letter}{}", &part[digits + 1..]))
    };
    let mut parts = text.split('\\');
    let first = parts.next().map(String::from);
    first.into_iter().chain(parts.map(|part| decode(part).unwrap_or_else(|| format!("\\{part}")))).collect()
}
