//! Looks for a breakpoint's place in the source here, so that a typing mistake is noticed before any task runs.

use std::path::{Path, PathBuf};

use hopstep_protocol::debug::Location;
use walkdir::{DirEntry, WalkDir};

/// A search that looks at more entries than this, or reads more bytes, is given up and claims nothing.
pub(crate) const MAX_ENTRIES: usize = 20_000;
const MAX_BYTES: u64 = 64 << 20;

/// Why `location` is surely not in `sources`, which are files and folders. It follows "breakpoint 1 at PLACE".
/// `<stdin>` stands for code that has no file, and so may define any function.
pub(crate) fn mismatch(sources: &[PathBuf], location: &Location) -> Option<&'static str> {
    if sources.is_empty() {
        return None;
    }
    let is_typed_in = |source: &PathBuf| source == Path::new("<stdin>");
    match location {
        Location::Function(_) if sources.iter().any(is_typed_in) => None,
        Location::Function(name) => {
            let is_python = |path: &Path| path.extension().is_some_and(|extension| extension == "py");
            let mut parts = name.rsplit('.');
            let (bare, owner) = (parts.next()?, parts.next());
            let is_owned = |path: &Path, text: &str, owner: &str| {
                let is_module = path.with_extension("").iter().any(|part| part == owner);
                is_module || owner == "__main__" || text.contains(owner)
            };
            let holds = |path: &Path, text: &str| {
                defines(text, bare) && owner.is_none_or(|owner| is_owned(path, text, owner))
            };
            search(files(sources), is_python, holds).map(|_| "matches no function here")
        }
        Location::Line { file, line } => {
            let file = Path::new(file);
            let folders = sources.iter().filter(|source| file.is_relative() || !source.is_dir());
            let given = file.is_file().then(|| file.to_owned());
            let paths = given.into_iter().chain(files(folders));
            search(paths, |path| path.ends_with(file), |_, text| has_code_from(text, *line)).map(|read| {
                if read == 0 { "matches no file here" } else { "is past that file's last statement" }
            })
        }
    }
}

/// How many of the `wanted` files there are, if it is certain that none of them `holds` the place.
fn search(
    mut paths: impl Iterator<Item = PathBuf>,
    wanted: impl Fn(&Path) -> bool,
    holds: impl Fn(&Path, &str) -> bool,
) -> Option<usize> {
    let (mut read, mut bytes_left) = (0, MAX_BYTES);
    for path in paths.by_ref().take(MAX_ENTRIES).filter(|path| wanted(path)) {
        let Some(found) = path.metadata().ok().filter(|found| found.is_file()) else { continue };
        bytes_left = bytes_left.checked_sub(found.len())?;
        if holds(&path, &String::from_utf8_lossy(&std::fs::read(&path).ok()?)) {
            return None;
        }
        read += 1;
    }
    paths.next().is_none().then_some(read)
}

pub(crate) fn files<'a>(sources: impl IntoIterator<Item = &'a PathBuf>) -> impl Iterator<Item = PathBuf> {
    let entries =
        sources.into_iter().flat_map(|source| WalkDir::new(source).into_iter().filter_entry(is_source));
    entries.flatten().map(DirEntry::into_path)
}

fn is_source(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    entry.depth() == 0
        || !(name.starts_with('.') || ["__pycache__", "node_modules", "target"].contains(&&*name))
}

fn defines(text: &str, name: &str) -> bool {
    text.match_indices(name).any(|(at, _)| {
        text[..at].trim_end().ends_with("def") && text[at + name.len()..].trim_start().starts_with(['(', '['])
    })
}

fn has_code_from(text: &str, line: u32) -> bool {
    let mut rest = text.lines().skip(line.saturating_sub(1) as usize).map(str::trim_start);
    rest.any(|line| !line.is_empty() && !line.starts_with('#'))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PointSpec;

    #[test]
    fn a_place_is_found_by_whole_trailing_components_or_by_its_def() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("freight")).unwrap();
        let text = "async def price_leg(km):\r\n\r\n    return rate(km)\r\n# the end\r\n";
        std::fs::write(folder.path().join("freight/pricing.py"), text).unwrap();
        let sources = [folder.path().to_owned()];
        let location = |place: &str| place.parse::<PointSpec>().unwrap().location;

        for (place, why) in [
            ("pricing.py:2", None),
            ("freight/pricing.py:3", None),
            ("price_leg", None),
            ("freight.pricing.price_leg", None),
            ("air.price_leg", Some("matches no function here")),
            ("icing.py:1", Some("matches no file here")),
            ("air/pricing.py:1", Some("matches no file here")),
            ("pricing.py:4", Some("is past that file's last statement")),
            ("price", Some("matches no function here")),
            ("rate", Some("matches no function here")),
        ] {
            assert_eq!(mismatch(&sources, &location(place)), why, "{place}");
        }
        assert_eq!(mismatch(&[], &location("icing.py:1")), None, "with no sources, nothing is claimed");
    }
}
