//! A hash of a value's structure, blind to sharing and to the order of sets and dicts.

use crate::value::{Graph, Id, Kind, Object, Value};
use crate::{MAX_DEPTH, MAX_STEPS};

type Hash = [u8; 32];
type Rename<'a> = &'a dyn Fn(&[u8; 16]) -> Option<[u8; 16]>;

#[derive(Clone, Copy)]
enum Visit {
    Never,
    /// It is on the way from the root to here, at this depth.
    Open(usize),
    Done(Hash),
}

struct Walk<'a> {
    graph: &'a Graph<'a>,
    rename: Rename<'a>,
    visits: Vec<Visit>,
    depth: usize,
    steps: usize,
    cycles: usize,
}

/// `None` past a limit.
pub fn digest(graph: &Graph, rename: Rename) -> Option<Hash> {
    let visits = vec![Visit::Never; graph.values.len()];
    Walk { graph, rename, visits, depth: 0, steps: 0, cycles: 0 }.hash(graph.root)
}

/// Out of line, as a hasher is too large to sit in every frame of the recursion.
#[inline(never)]
fn tagged(tag: u8, bytes: &[u8]) -> Hash {
    blake3::Hasher::new().update(&[tag]).update(bytes).finalize().into()
}

impl Walk<'_> {
    fn hash(&mut self, id: Id) -> Option<Hash> {
        self.steps += 1;
        match self.visits[id as usize] {
            _ if self.steps > MAX_STEPS || self.depth > MAX_DEPTH => return None,
            Visit::Done(hash) => return Some(hash),
            Visit::Open(depth) => {
                self.cycles += 1;
                return Some(tagged(b'^', &(self.depth - depth).to_le_bytes()));
            }
            Visit::Never => self.visits[id as usize] = Visit::Open(self.depth),
        }
        let cycles = self.cycles;
        self.depth += 1;
        let hash = self.hash_afresh(id)?;
        self.depth -= 1;
        // Inside a cycle a hash depends on the way in, so it must not stand for another way.
        self.visits[id as usize] = if self.cycles == cycles { Visit::Done(hash) } else { Visit::Never };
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
        let mut hashes = items.iter().map(|id| self.hash(*id)).collect::<Option<Vec<_>>>()?;
        match kind {
            Kind::Tuple | Kind::List => {}
            Kind::Set | Kind::FrozenSet => hashes.sort_unstable(),
            Kind::Dict => hashes.as_chunks_mut::<2>().0.sort_unstable(),
        }
        Some(tagged(kind as u8, hashes.as_flattened()))
    }

    fn object(&mut self, object: &Object) -> Option<Hash> {
        // Any other class may care about the order of its keys, as `OrderedDict` does.
        let is_unordered = self.graph.global(object.maker) == Some((b"collections", b"defaultdict"));
        let parts = [
            self.items(Kind::Tuple, &[object.maker, object.args])?,
            self.items(Kind::Tuple, object.kwargs.as_slice())?,
            self.items(Kind::Tuple, &object.appended)?,
            self.items(if is_unordered { Kind::Dict } else { Kind::Tuple }, &object.assigned)?,
            self.items(Kind::Tuple, object.state.as_slice())?,
            self.items(Kind::Tuple, &object.setters)?,
        ];
        Some(tagged(if object.is_new { b'N' } else { b'R' }, parts.as_flattened()))
    }
}
