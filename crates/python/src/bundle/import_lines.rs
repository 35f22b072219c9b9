//! The import statements of a module's text, and which libraries they show to be safe to import ahead of it.

use std::collections::{BTreeMap, BTreeSet};

use super::{MAIN, Modules, Source, is_word};

/// Each has full names, with those of their packages. For `from a import b` that includes `a.b`, module or not.
#[derive(Default)]
pub struct ImportLines {
    /// Those that every import of the module runs, in order.
    pub at_top: Vec<String>,
    /// Those that may run later, or never.
    pub inner: Vec<String>,
    /// It sets environment variables as it is imported.
    sets_at_top: bool,
    sets_later: bool,
    pub monkey_patches: bool,
}

impl ImportLines {
    #[cfg(feature = "debugger")]
    pub(super) fn all(self) -> impl DoubleEndedIterator<Item = String> {
        self.at_top.into_iter().chain(self.inner)
    }

    pub(super) fn of(name: &str, source: &Source) -> Self {
        let text = String::from_utf8_lossy(source.text.as_deref().unwrap_or_default());
        let package = if source.package().is_some() { name } else { parent(name) };
        let (mut found, mut quotes, mut lines) = (Self::default(), 0, text.lines());
        while let Some(line) = lines.next() {
            let is_at_top = !line.starts_with([' ', '\t']);
            // Workers never run the script's own statements.
            if name != MAIN || !is_at_top {
                found.monkey_patches |= ["patch_all(", "monkey_patch("].iter().any(|it| line.contains(it));
                *if is_at_top { &mut found.sets_at_top } else { &mut found.sets_later } |=
                    sets_variable(line);
            }
            let is_in_string = quotes % 2 == 1;
            quotes += line.matches("\"\"\"").count() + line.matches("'''").count();
            let lazy = code(line).strip_prefix("lazy ");
            let (mut statement, is_at_top) =
                (lazy.unwrap_or(code(line)).to_owned(), is_at_top && lazy.is_none());
            while statement.starts_with("from ") && statement.contains('(') && !statement.contains(')') {
                let Some(line) = lines.next() else { break };
                statement.push_str(code(line));
            }
            let names = if is_at_top && !is_in_string { &mut found.at_top } else { &mut found.inner };
            names.extend(
                named_by(&statement, package).iter().flat_map(|it| with_packages(it)).map(Into::into),
            );
            found.inner.extend(constants(&statement).flat_map(with_packages).map(Into::into));
        }
        found
    }
}

/// If a task may set variables once it has begun, the modules that are imported before that. Else `None`.
///
/// What a module sets as a worker loads its task needs no rule here, as the worker checks it.
pub(super) fn ahead_of_variables(
    all: &BTreeMap<String, ImportLines>,
    imported: &Modules,
) -> Option<BTreeSet<String>> {
    let mut unvisited: Vec<_> = all.values().flat_map(|it| &it.inner).collect();
    let mut late: BTreeSet<_> = all.keys().filter(|name| !imported.contains_key(*name)).collect();
    let mut visited = BTreeSet::new();
    while let Some(name) = unvisited.pop() {
        if let Some(lines) = all.get(name).filter(|_| visited.insert(name)) {
            unvisited.extend(&lines.at_top);
        }
    }
    late.extend(visited);
    let early = all.iter().filter(|(name, _)| !late.contains(name)).flat_map(|(_, it)| &it.at_top);
    all.iter()
        .any(|(name, it)| it.sets_later || it.sets_at_top && late.contains(name))
        .then(|| early.filter(|name| !all.contains_key(super::top_level(name))).cloned().collect())
}

pub fn with_packages(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('.').map(|(end, _)| &name[..end]).chain([name])
}

fn parent(name: &str) -> &str {
    name.rsplit_once('.').map_or("", |(parent, _)| parent)
}

fn code(line: &str) -> &str {
    line.split('#').next().unwrap_or_default().trim()
}

fn dotted(text: &str) -> &str {
    text.trim_start_matches([' ', '(']).split(|it| !is_word(it) && it != '.').next().unwrap_or_default()
}

fn named_by(statement: &str, package: &str) -> Vec<String> {
    fn listed(list: &str) -> impl Iterator<Item = &str> {
        list.split(';').take(1).flat_map(|it| it.split(',')).map(dotted).filter(|it| !it.is_empty())
    }
    if let Some(list) = statement.strip_prefix("import ") {
        return listed(list).map(str::to_owned).collect();
    }
    let Some((from, list)) = statement.strip_prefix("from ").and_then(|it| it.split_once(" import")) else {
        return Vec::new();
    };
    let relative = dotted(from).trim_start_matches('.');
    let from = match dotted(from).len() - relative.len() {
        0 => relative.to_owned(),
        dots => {
            format!("{}.{relative}", (1..dots).fold(package, |it, _| parent(it))).trim_matches('.').into()
        }
    };
    [from.clone()].into_iter().chain(listed(list).map(|name| format!("{from}.{name}"))).collect()
}

/// What `import_module` and `__import__` are given.
pub(super) fn constants(code: &str) -> impl Iterator<Item = &str> {
    let calls = ["import_module(", "__import__("].into_iter().flat_map(|call| code.split(call).skip(1));
    calls.filter_map(|rest| rest.trim_start_matches('f').strip_prefix(['"', '\''])).map(dotted)
}

fn sets_variable(line: &str) -> bool {
    const CALLS: [&str; 4] = ["environ.setdefault(", "environ.update(", "putenv(", "load_dotenv("];
    let assigns = |rest: &str| {
        let after_keys = rest.strip_prefix('[').into_iter().flat_map(|it| it.split(']').skip(1));
        after_keys.chain([rest]).map(str::trim_start).any(|it| {
            it.starts_with("|=") || it.starts_with("+=") || it.starts_with('=') && !it.starts_with("==")
        })
    };
    let is_code =
        |before: &str| ['"', '\''].iter().all(|quote| before.matches(*quote).count().is_multiple_of(2));
    line.match_indices("environ")
        .any(|(start, word)| is_code(&line[..start]) && assigns(&line[start + word.len()..]))
        || CALLS.iter().any(|it| line.contains(it))
}
