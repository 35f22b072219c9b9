//! Short text for a value. It holds no control codes, and the work done is bounded by its width.
//!
//! No `repr` has run, and a pickle holds what one would hide. So it shows built-in data and the types in `library`,
//! and only the type of anything else (journal/820).

use num_bigint::BigInt;

use crate::library;
use crate::read::read_within;
use crate::value::{Graph, Id, Kind, Object, Value};

/// A pickle of more opcodes is shown as its size, as nodes do this on the thread that serves tasks.
const MAX_SHOWN_STEPS: usize = 1 << 16;
const MAX_SHOWN_DEPTH: usize = 12;
const MAX_SHOWN_INT_BYTES: usize = 256;
const MAX_ARGUMENTS: usize = 64;
const LEAST_ARGUMENT_WIDTH: usize = 16;
pub const ELLIPSIS: &str = "...";

/// Every method gives `None` once the width is used up, which ends the whole walk.
pub struct Text<'a> {
    graph: &'a Graph<'a>,
    shown: String,
    room: usize,
    /// The values that are being shown, outermost first.
    open: Vec<Id>,
}

pub fn text(pickle: &[u8], width: usize, show: impl FnOnce(&mut Text, Id) -> Option<()>) -> String {
    match read_within(pickle, MAX_SHOWN_STEPS) {
        Some(graph) => written(&graph, width, |text| show(text, graph.root)),
        None => written(&Graph::default(), width, |text| text.put(&format!("<{} bytes>", pickle.len()))),
    }
}

pub fn each_argument(pickle: &[u8], given: &[String], width: usize) -> Vec<(Option<String>, String)> {
    let graph = read_within(pickle, MAX_SHOWN_STEPS);
    let Some((graph, [args, kwargs, deps])) =
        graph.as_ref().and_then(|it| Some((it, parts_of_call(it, it.root)?)))
    else {
        return vec![(Some("*args".into()), format!("<{} bytes>", pickle.len()))];
    };
    let shown = |value, dep: Option<usize>| {
        written(graph, width, |text| match dep {
            Some(index) => text.put(given.get(index).map_or("<ref>", String::as_str)),
            None => text.value(value),
        })
    };
    let positional = args.iter().zip(0..).map(|(arg, position)| {
        (
            None,
            shown(*arg, deps.iter().position(|dep| matches!(graph[*dep], Value::Int(at) if at == position))),
        )
    });
    let named = kwargs.as_chunks().0.iter().map(|&[key, value]| {
        let name = graph.str(key).unwrap_or(b"?");
        let dep = deps.iter().position(|dep| graph.str(*dep) == Some(name));
        (Some(written(graph, width, |text| text.escaped(name, None))), shown(value, dep))
    });
    positional.chain(named).take(MAX_ARGUMENTS).collect()
}

/// For a call that does not fit in `width`. The longest arguments are cut first, so that none hides the later ones.
pub fn shortened_call(pickle: &[u8], given: &[String], width: usize) -> String {
    let each = each_argument(pickle, given, width).into_iter();
    let each = Vec::from_iter(each.map(|(name, text)| name.map_or_else(String::new, |it| it + "=") + &text));
    let joined = |most| Vec::from_iter(each.iter().map(|it| cut(it, most))).join(", ");
    let widths = Vec::from_iter(LEAST_ARGUMENT_WIDTH..=width);
    let fitting = widths.partition_point(|most| joined(*most).chars().count() <= width);
    cut(&joined(LEAST_ARGUMENT_WIDTH + fitting.saturating_sub(1)), width)
}

fn cut(text: &str, width: usize) -> String {
    written(&Graph::default(), width, |it| it.put(text))
}

/// Its arguments, its keywords and their values in turn, and the places of its refs.
fn parts_of_call<'a>(graph: &'a Graph, id: Id) -> Option<[&'a [Id]; 3]> {
    let [args, kwargs, deps] = *graph.items(id, Kind::Tuple)? else { return None };
    Some([graph.items(args, Kind::Tuple)?, graph.items(kwargs, Kind::Dict)?, graph.items(deps, Kind::Tuple)?])
}

pub fn written(graph: &Graph, width: usize, show: impl FnOnce(&mut Text) -> Option<()>) -> String {
    let mut text = Text { graph, shown: String::new(), room: width, open: Vec::new() };
    match show(&mut text) {
        Some(()) => text.shown,
        None => text
            .shown
            .chars()
            .take(width.saturating_sub(ELLIPSIS.len()))
            .chain(ELLIPSIS.chars())
            .take(width)
            .collect(),
    }
}

impl<'a> Text<'a> {
    pub fn is_call(&self, id: Id) -> bool {
        parts_of_call(self.graph, id).is_some()
    }

    /// `given` has the text of the first so many refs' values.
    pub fn call(&mut self, id: Id, given: &[String]) -> Option<()> {
        match parts_of_call(self.graph, id) {
            Some([args, kwargs, deps]) => self.arguments(args, kwargs, deps, given),
            None => self.value(id),
        }
    }

    fn arguments(&mut self, args: &[Id], kwargs: &[Id], deps: &[Id], given: &[String]) -> Option<()> {
        let of_ref = |index: usize| given.get(index).map_or("<ref>", String::as_str);
        let graph = self.graph;
        self.separated(args.iter().enumerate(), |text, (position, arg)| {
            let index =
                deps.iter().position(|dep| matches!(graph[*dep], Value::Int(at) if at == position as i128));
            if let Some(index) = index { text.put(of_ref(index)) } else { text.value(*arg) }
        })?;
        self.put(if args.is_empty() || kwargs.is_empty() { "" } else { ", " })?;
        self.separated(kwargs.as_chunks().0, |text, &[key, value]| {
            let name = graph.str(key).unwrap_or(b"?");
            text.escaped(name, None)?;
            text.put("=")?;
            if let Some(index) = deps.iter().position(|dep| graph.str(*dep) == Some(name)) {
                text.put(of_ref(index))
            } else {
                text.value(value)
            }
        })
    }

    pub fn value(&mut self, id: Id) -> Option<()> {
        if self.open.contains(&id) || self.open.len() >= MAX_SHOWN_DEPTH {
            return self.put(ELLIPSIS);
        }
        self.open.push(id);
        match &self.graph[id] {
            Value::None => self.put("None"),
            Value::Bool(value) => self.put(if *value { "True" } else { "False" }),
            Value::Int(value) => self.put(&value.to_string()),
            Value::BigInt(bytes) if bytes.len() <= MAX_SHOWN_INT_BYTES => {
                self.put(&BigInt::from_signed_bytes_le(bytes).to_string())
            }
            Value::BigInt(bytes) => self.put(&format!("<int of {} bytes>", bytes.len())),
            Value::Float(value) => self.put(&format!("{value:?}").to_lowercase()),
            Value::Str(text) => self.between("'", "'", |it| it.escaped(text, Some('\''))),
            Value::Bytes(bytes) => self.between("b'", "'", |it| it.ascii(bytes)),
            Value::ByteArray(bytes) => self.between("bytearray(b'", "')", |it| it.ascii(bytes)),
            Value::Items(kind, items) => self.items(*kind, items),
            Value::Persistent(_) => self.put("<ref>"),
            Value::Object(object) if library::name_of(self.graph, id).is_none() => self.object(object),
            Value::Global { .. } | Value::Object(_) => self.between("<", ">", |it| it.name(id)),
        }?;
        self.open.pop().map(drop)
    }

    fn items(&mut self, kind: Kind, items: &[Id]) -> Option<()> {
        let (before, after) = match (kind, items.len()) {
            (Kind::Tuple, 1) => ("(", ",)"),
            (Kind::Tuple, _) => ("(", ")"),
            (Kind::List, _) => ("[", "]"),
            (Kind::Set, 0) => ("set(", ")"),
            (Kind::FrozenSet, 0) => ("frozenset(", ")"),
            (Kind::FrozenSet, _) => ("frozenset({", "})"),
            (Kind::Set | Kind::Dict, _) => ("{", "}"),
        };
        self.between(before, after, |text| match kind {
            Kind::Dict => text.separated(items.as_chunks().0, |text, &[key, value]| {
                text.value(key)?;
                text.between(": ", "", |text| text.value(value))
            }),
            _ => text.separated(items, |text, item| text.value(*item)),
        })
    }

    fn object(&mut self, object: &Object) -> Option<()> {
        let graph = self.graph;
        let args = graph.items(object.args, Kind::Tuple).unwrap_or_default();
        if let Some(shown) = library::shown(graph, object) {
            return self.put(&shown);
        } else if let Some((start, zone)) = library::moment(graph, object) {
            let zone = |text: &mut Self| {
                zone.map_or(Some(()), |it| text.between(", tzinfo=", "", |text| text.value(it)))
            };
            return self.between(&start, ")", zone);
        }
        match (graph.global(object.maker), args) {
            (Some((module, _)), [id, ..])
                if module.starts_with(b"hopstep")
                    && matches!(graph[*id], Value::Bytes(id) if id.len() == 16) =>
            {
                return self.put("<ref>");
            }
            // The message is what the error's own `str` gave.
            (Some((b"hopstep._pickles._errors" | b"hopstep._errors", b"_unpack")), [kind, message, ..]) => {
                let [kind, message] = [kind, message].map(|id| graph.str(*id).unwrap_or_default());
                self.escaped(kind, None)?;
                return self.between(": ", "", |text| text.escaped(message, None));
            }
            (Some((module, b"_frombuffer")), [_, _, shape, ..]) if module.starts_with(b"numpy") => {
                return self.between("<array of shape ", ">", |text| text.value(*shape));
            }
            _ => {}
        }
        if !library::is_plain(graph, object) {
            return self.between("<", " object>", |text| text.name(library::class_of(graph, object)));
        }
        let fields = object.state.and_then(|state| graph.items(state, Kind::Dict));
        self.name(object.maker)?;
        self.between("(", ")", |text| match (&object.appended[..], &object.assigned[..]) {
            ([], []) => text.arguments(args, fields.unwrap_or_default(), &[], &[]),
            (items, []) => text.items(Kind::List, items),
            (_, entries) => text.items(Kind::Dict, entries),
        })
    }

    fn name(&mut self, id: Id) -> Option<()> {
        self.escaped(library::name_of(self.graph, id).unwrap_or(b"unnamed"), None)
    }

    fn escaped(&mut self, text: &[u8], quote: Option<char>) -> Option<()> {
        let enough = &text[..text.len().min(self.room.saturating_add(1).saturating_mul(4))];
        String::from_utf8_lossy(enough).chars().try_for_each(|c| match c {
            '\'' | '"' if Some(c) != quote => self.put_chars([c]),
            '\t' | '\n' | '\r' => self.put_chars(c.escape_debug()),
            _ if c.is_control() => self.put(&format!("\\x{:02x}", u32::from(c))),
            // A combining mark is escaped only at the start of a text.
            _ => self.put_chars(String::from_iter(['a', c]).escape_debug().skip(1)),
        })
    }

    fn ascii(&mut self, bytes: &[u8]) -> Option<()> {
        self.put_chars(bytes.escape_ascii().map(char::from))
    }

    fn separated<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        show: impl Fn(&mut Self, T) -> Option<()>,
    ) -> Option<()> {
        items.into_iter().enumerate().try_for_each(|(index, item)| {
            self.between(if index == 0 { "" } else { ", " }, "", |text| show(text, item))
        })
    }

    fn between(
        &mut self,
        before: &str,
        after: &str,
        show: impl FnOnce(&mut Self) -> Option<()>,
    ) -> Option<()> {
        self.put(before)?;
        show(self)?;
        self.put(after)
    }

    fn put(&mut self, text: &str) -> Option<()> {
        self.put_chars(text.chars())
    }

    fn put_chars(&mut self, chars: impl IntoIterator<Item = char>) -> Option<()> {
        for c in chars {
            self.room = self.room.checked_sub(1)?;
            self.shown.push(c);
        }
        Some(())
    }
}
