//! A hash of all that a program can tell about a value: the order of its dicts, and which mutable parts it shares.

use crate::value::{Graph, Id, Kind, Object, Value};
use crate::{MAX_DEPTH, MAX_STEPS};

type Hash = [u8; 32];
type Rename<'a> = &'a dyn Fn(&[u8; 16]) -> Option<[u8; 16]>;

#[derive(Clone, Copy)]
enum Visit {
    Never,
    /// It is mutable, and this many such values were met before it.
    Numbered(usize),
    /// Nothing in it is mutable, so it does not matter whether it is shared.
    Constant(Hash),
}

struct Walk<'a> {
    graph: &'a Graph<'a>,
    rename: Rename<'a>,
    visits: Vec<Visit>,
    depth: usize,
    steps: usize,
    numbered: usize,
    mutable_visits: usize,
}

/// `None` past a limit.
pub fn digest(graph: &Graph, rename: Rename) -> Option<Hash> {
    let visits = vec![Visit::Never; graph.values.len()];
    Walk { graph, rename, visits, depth: 0, steps: 0, numbered: 0, mutable_visits: 0 }.hash(graph.root)
}

/// Out of line, as a hasher is too large to sit in every frame of the recursion.
#[inline(never)]
fn tagged(tag: u8, bytes: &[u8]) -> Hash {
    blake3::Hasher::new().update(&[tag]).update(bytes).finalize().into()
}

impl Walk<'_> {
    fn hash(&mut self, id: Id) -> Option<Hash> {
        self.steps += 1;
        let mutable_visits = self.mutable_visits;
        let is_mutable = matches!(
            self.graph[id],
            Value::Items(Kind::List | Kind::Dict | Kind::Set, _) | Value::ByteArray(_) | Value::Object(_)
        );
        self.mutable_visits += usize::from(is_mutable);
        match self.visits[id as usize] {
            _ if self.steps > MAX_STEPS || self.depth > MAX_DEPTH => return None,
            Visit::Constant(hash) => return Some(hash),
            Visit::Numbered(number) => return Some(tagged(b'^', &number.to_le_bytes())),
            Visit::Never if is_mutable => {
                self.visits[id as usize] = Visit::Numbered(self.numbered);
                self.numbered += 1;
            }
            Visit::Never => {}
        }
        self.depth += 1;
        let hash = self.hash_afresh(id)?;
        self.depth -= 1;
        if self.mutable_visits == mutable_visits {
            self.visits[id as usize] = Visit::Constant(hash);
        }
        Some(hash)
    }

    fn hash_afresh(&mut self, id: Id) -> Option<Hash> {
        Some(match &self.graph[id] {
            Value::None => tagged(b'n', &[]),
            Value::Bool(value) => tagged(b'?', &[u8::from(*value)]),
            Value::Int(value) => tagged(b'i', &value.to_le_bytes()),
            Value::BigInt(bytes) => tagged(b'I', bytes),
            Value::Float(value) => tagged(b'f', &value.to_le_bytes()),
            Value::Str(bytes) => tagged(b's', bytes),
            Value::Bytes(bytes) => match (*bytes).try_into().ok().and_then(self.rename) {
                Some(stand_in) => tagged(b'r', &stand_in),
                None => tagged(b'b', bytes),
            },
            Value::ByteArray(bytes) => tagged(b'B', bytes),
            Value::Items(kind, items) => self.items(*kind, items)?,
            Value::Global { module, name } => tagged(b'g', &self.items(Kind::Tuple, &[*module, *name])?),
            Value::Persistent(name) => tagged(b'p', &self.hash(*name)?),
            Value::Object(object) => self.object(object)?,
        })
    }

    fn items(&mut self, kind: Kind, items: &[Id]) -> Option<Hash> {
        let numbered = self.numbered;
        let mut hashes = items.iter().map(|id| self.hash(*id)).collect::<Option<Vec<_>>>()?;
        // Each process gives a set of strings an order of its own, so no program can rely on the pickle's.
        let is_text = |id: &Id| matches!(self.graph[*id], Value::Str(_) | Value::Bytes(_));
        let has_text = |id: &Id| {
            is_text(id) || self.graph.items(*id, Kind::Tuple).is_some_and(|it| it.iter().take(8).any(is_text))
        };
        if matches!(kind, Kind::Set | Kind::FrozenSet)
            && numbered == self.numbered
            && items.iter().any(has_text)
        {
            hashes.sort_unstable();
        }
        Some(tagged(kind as u8, hashes.as_flattened()))
    }

    fn object(&mut self, object: &Object) -> Option<Hash> {
        let parts = [
            self.items(Kind::Tuple, &[object.maker, object.args])?,
            self.items(Kind::Tuple, object.kwargs.as_slice())?,
            self.items(Kind::Tuple, &object.appended)?,
            self.items(Kind::Tuple, &object.assigned)?,
            self.items(Kind::Tuple, object.state.as_slice())?,
            self.items(Kind::Tuple, &object.setters)?,
        ];
        Some(tagged(if object.is_new { b'N' } else { b'R' }, parts.as_flattened()))
    }
}
