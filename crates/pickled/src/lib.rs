//! Reads pickles without running them.
//!
//! It knows protocols 2 to 5. Any other input, or one past a limit, is treated as plain bytes.

mod changes;
mod digest;
mod leaves;
mod library;
pub mod op;
mod raised;
mod read;
mod show;
mod value;

use std::collections::HashSet;

pub use raised::{Raised, raised};
use value::{Kind, Value};

/// The most opcodes that are read, and the most values that a digest visits.
pub const MAX_STEPS: usize = 1 << 20;
/// The deepest nesting that a digest follows.
pub const MAX_DEPTH: usize = 256;

/// A hash that is equal only for pickles of values that no program can tell apart.
/// `rename` gives a stand-in for each ref's 16-byte id.
///
/// So `1` differs from `1.0`, and a dict from itself in another order. Objects are equal if they are rebuilt
/// from equal parts. Past a limit, only identical pickles are equal.
pub fn digest(pickle: &[u8], rename: &dyn Fn(&[u8; 16]) -> Option<[u8; 16]>) -> [u8; 32] {
    let of_value = read::read(pickle).and_then(|graph| digest::digest(&graph, rename));
    of_value.unwrap_or_else(|| blake3::derive_key("hopstep: a pickle that was not read", pickle))
}

/// As `digest`, but of only these arguments of the call that rebuilds an object, if it is one and has them.
pub fn digest_of_arguments(pickle: &[u8], indices: &[usize]) -> [u8; 32] {
    let of_arguments = read::read(pickle).and_then(|mut graph| {
        let Value::Object(call) = &graph[graph.root] else { return None };
        let all = graph.items(call.args, Kind::Tuple)?;
        let chosen = indices.iter().map(|index| all.get(*index).copied()).collect::<Option<_>>()?;
        graph.root = graph.values.len() as value::Id;
        graph.values.push(Value::Items(Kind::Tuple, chosen));
        digest::digest(&graph, &|_| None)
    });
    of_arguments.unwrap_or_else(|| digest(pickle, &|_| None))
}

/// Hashes of some hundreds of the value's numbers and strings. Equal ones in two values match if `context` is equal too.
pub fn leaves(pickle: &[u8], context: u32) -> Vec<u32> {
    read::read(pickle).map(|graph| leaves::leaves(&graph, context)).unwrap_or_default()
}

const SUBIMPORT: (&[u8], &[u8]) = (b"cloudpickle.cloudpickle", b"subimport");

/// The modules that unpickling would import, in order: those of its names, and those that cloudpickle has captured.
pub fn modules(pickle: &[u8]) -> Vec<String> {
    let Some(graph) = read::read(pickle) else { return Vec::new() };
    let module_of = |value: &Value| match value {
        Value::Global { module, .. } => graph.str(*module),
        Value::Object(call) if graph.global(call.maker)? == SUBIMPORT => {
            graph.str(*graph.items(call.args, Kind::Tuple)?.first()?)
        }
        _ => None,
    };
    let mut seen = HashSet::new();
    let names = graph.values.iter().filter_map(module_of).filter(|name| seen.insert(*name));
    names.map(|name| String::from_utf8_lossy(name).into_owned()).collect()
}

/// The first few places in which a value differs from an earlier one, as in ".total is 70, and was 700".
pub fn changes(old: &[u8], new: &[u8]) -> Option<Vec<String>> {
    changes::changes(&read::read(old)?, &read::read(new)?)
}

/// A value or a task's error, in at most `width` characters. Every listing, record and page takes its text from
/// here or from `arguments`, which show no part of an object that its own `repr` might hide.
pub fn summary(pickle: &[u8], width: usize) -> String {
    show::text(pickle, width, |text, root| text.value(root))
}

/// A call's arguments as they would stand between its brackets, in at most `width` characters.
///
/// The pickle holds `(args, kwargs, deps)`, where `deps` lists the positions and keywords that were refs.
pub fn arguments(pickle: &[u8], width: usize) -> String {
    arguments_given(pickle, &[], width)
}

/// Each argument of a call apart, with its keyword if it has one. Those past the first 64 are left out.
pub fn each_argument(pickle: &[u8], given: &[String], width: usize) -> Vec<(Option<String>, String)> {
    show::each_argument(pickle, given, width)
}

/// `arguments`, with these texts in place of the first so many refs.
pub fn arguments_given(pickle: &[u8], given: &[String], width: usize) -> String {
    let mut is_call = false;
    let text = show::text(pickle, width, |text, root| {
        is_call = text.is_call(root);
        text.call(root, given)
    });
    if is_call && text.ends_with(show::ELLIPSIS) { show::shortened_call(pickle, given, width) } else { text }
}
