//! The pickle machine, building a description where Python would build the value.

use std::collections::HashMap;

use crate::value::{Graph, Id, Kind, Object, Value};
use crate::{MAX_STEPS, op};

#[derive(Default)]
struct Machine<'a> {
    rest: &'a [u8],
    graph: Graph<'a>,
    stack: Vec<Id>,
    marks: Vec<usize>,
    memo: HashMap<usize, Id>,
    previous_code: u8,
    /// How many items `old_set` has copied.
    copied: usize,
}

/// `None` unless all of it is understood, so that nothing that tells two values apart is ever skipped.
pub fn read(pickle: &[u8]) -> Option<Graph<'_>> {
    read_within(pickle, MAX_STEPS)
}

pub fn read_within(pickle: &[u8], steps: usize) -> Option<Graph<'_>> {
    let [op::PROTO, 2..=5, rest @ ..] = pickle else { return None };
    let mut machine = Machine { rest, ..Machine::default() };
    for _ in 0..steps {
        match machine.take(1)?[0] {
            op::STOP => {
                let ([root], []) = (&machine.stack[..], machine.rest) else { return None };
                return Some(Graph { root: *root, ..machine.graph });
            }
            code => {
                machine.step(code)?;
                if code != op::FRAME {
                    machine.previous_code = code;
                }
            }
        }
    }
    None
}

impl<'a> Machine<'a> {
    fn step(&mut self, code: u8) -> Option<()> {
        match code {
            op::PROTO => _ = self.take(1)?,
            op::FRAME => _ = self.take(8)?,
            op::MARK => self.marks.push(self.stack.len()),
            op::POP => self.discard()?,
            op::POP_MARK => _ = self.pop_marked()?,
            op::MEMOIZE => _ = self.memo.insert(self.memo.len(), *self.stack.last()?),
            op::BINPUT | op::LONG_BINPUT => {
                let key = self.number(if code == op::BINPUT { 1 } else { 4 })?;
                self.memo.insert(key, *self.stack.last()?);
            }
            op::BINGET | op::LONG_BINGET => {
                let key = self.number(if code == op::BINGET { 1 } else { 4 })?;
                self.stack.push(*self.memo.get(&key)?);
            }
            op::APPEND => self.pop_many(1).and_then(|items| self.extend(Kind::List, items))?,
            op::APPENDS => self.pop_marked().and_then(|items| self.extend(Kind::List, items))?,
            op::SETITEM => self.pop_many(2).and_then(|items| self.extend(Kind::Dict, items))?,
            op::SETITEMS => self.pop_marked().and_then(|items| self.extend(Kind::Dict, items))?,
            op::ADDITEMS => self.pop_marked().and_then(|items| self.extend(Kind::Set, items))?,
            op::BUILD => {
                let state = self.stack.pop()?;
                let object = self.object(*self.stack.last()?)?;
                object.state.replace(state).is_none().then_some(())?;
            }
            _ => {
                let value = self.value(code)?;
                let id = self.add(value);
                self.stack.push(id);
            }
        }
        Some(())
    }

    fn value(&mut self, code: u8) -> Option<Value<'a>> {
        Some(match code {
            op::NONE => Value::None,
            op::NEWTRUE | op::NEWFALSE => Value::Bool(code == op::NEWTRUE),
            op::BININT1 => Value::Int(self.number(1)? as i128),
            op::BININT2 => Value::Int(self.number(2)? as i128),
            op::BININT => integer(self.take(4)?),
            op::LONG1 => integer(self.counted(1)?),
            op::LONG4 => integer(self.counted(4)?),
            op::BINFLOAT => Value::Float(f64::from_be_bytes(self.take(8)?.try_into().ok()?)),
            op::SHORT_BINUNICODE => Value::Str(self.counted(1)?),
            op::BINUNICODE => Value::Str(self.counted(4)?),
            op::BINUNICODE8 => Value::Str(self.counted(8)?),
            op::SHORT_BINBYTES => Value::Bytes(self.counted(1)?),
            op::BINBYTES => Value::Bytes(self.counted(4)?),
            op::BINBYTES8 => Value::Bytes(self.counted(8)?),
            op::BYTEARRAY8 => Value::ByteArray(self.counted(8)?),
            op::EMPTY_TUPLE => Value::Items(Kind::Tuple, Vec::new()),
            op::EMPTY_LIST => Value::Items(Kind::List, Vec::new()),
            op::EMPTY_DICT => Value::Items(Kind::Dict, Vec::new()),
            op::EMPTY_SET => Value::Items(Kind::Set, Vec::new()),
            op::TUPLE1..=op::TUPLE3 => {
                Value::Items(Kind::Tuple, self.pop_many(usize::from(code - op::TUPLE1) + 1)?)
            }
            op::TUPLE => Value::Items(Kind::Tuple, self.pop_marked()?),
            op::FROZENSET => Value::Items(Kind::FrozenSet, self.pop_marked()?),
            op::GLOBAL => Value::Global { module: self.line()?, name: self.line()? },
            op::STACK_GLOBAL => Value::Global { name: self.stack.pop()?, module: self.stack.pop()? },
            op::BINPERSID => Value::Persistent(self.stack.pop()?),
            op::REDUCE | op::NEWOBJ | op::NEWOBJ_EX => {
                let kwargs = if code == op::NEWOBJ_EX { Some(self.stack.pop()?) } else { None };
                let (args, maker) = (self.stack.pop()?, self.stack.pop()?);
                let object = Object { is_new: code != op::REDUCE, maker, args, kwargs, ..Object::default() };
                self.old_set(&object).unwrap_or_else(|| Value::Object(Box::new(object)))
            }
            _ => return None,
        })
    }

    /// Before protocol 4, a set was a call of its type on a list.
    fn old_set(&mut self, object: &Object) -> Option<Value<'a>> {
        let kind = match self.graph.global(object.maker).filter(|_| !object.is_new)? {
            (b"builtins" | b"__builtin__", b"set") => Kind::Set,
            (b"builtins" | b"__builtin__", b"frozenset") => Kind::FrozenSet,
            _ => return None,
        };
        let [list] = *self.graph.items(object.args, Kind::Tuple)? else { return None };
        // A list that is used over and over would otherwise be copied without bound.
        let items = self.graph.items(list, Kind::List)?;
        self.copied += items.len();
        (self.copied <= MAX_STEPS).then(|| Value::Items(kind, items.to_vec()))
    }

    /// Python drops a value when a cycle has built it already, or when it is the result of a state setter.
    fn discard(&mut self) -> Option<()> {
        let dropped = self.stack.pop()?;
        if let (op::REDUCE, Value::Object(call)) = (self.previous_code, &self.graph[dropped])
            && let Some(&[target, _state]) = self.graph.items(call.args, Kind::Tuple)
            && self.stack.last() == Some(&target)
        {
            self.object(target)?.setters.push(dropped);
        }
        Some(())
    }

    fn extend(&mut self, kind: Kind, items: Vec<Id>) -> Option<()> {
        let target = match &mut self.graph.values[*self.stack.last()? as usize] {
            _ if kind == Kind::Dict && !items.len().is_multiple_of(2) => return None,
            Value::Items(found, target) if *found == kind => target,
            Value::Object(object) if kind == Kind::List => &mut object.appended,
            Value::Object(object) if kind == Kind::Dict => &mut object.assigned,
            _ => return None,
        };
        target.extend(items);
        Some(())
    }

    fn object(&mut self, id: Id) -> Option<&mut Object> {
        if let Value::Object(object) = &mut self.graph.values[id as usize] { Some(object) } else { None }
    }

    fn add(&mut self, value: Value<'a>) -> Id {
        self.graph.values.push(value);
        self.graph.values.len() as Id - 1
    }

    fn pop_many(&mut self, count: usize) -> Option<Vec<Id>> {
        Some(self.stack.split_off(self.stack.len().checked_sub(count)?))
    }

    fn pop_marked(&mut self) -> Option<Vec<Id>> {
        let mark = self.marks.pop()?;
        self.pop_many(self.stack.len().checked_sub(mark)?)
    }

    fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        self.rest.split_off(..count)
    }

    /// An unsigned little-endian number of `width` bytes.
    fn number(&mut self, width: usize) -> Option<usize> {
        self.take(width)?
            .iter()
            .rev()
            .fold(0_u64, |number, byte| number << 8 | u64::from(*byte))
            .try_into()
            .ok()
    }

    fn counted(&mut self, width: usize) -> Option<&'a [u8]> {
        self.number(width).and_then(|count| self.take(count))
    }

    fn line(&mut self) -> Option<Id> {
        let line = self.take(self.rest.iter().position(|byte| *byte == b'\n')?)?;
        self.take(1)?;
        Some(self.add(Value::Str(line)))
    }
}

fn integer(bytes: &[u8]) -> Value<'_> {
    if bytes.len() > 16 {
        return Value::BigInt(bytes);
    }
    let sign = if bytes.last().is_some_and(|byte| *byte >= 0x80) { -1 } else { 0 };
    Value::Int(bytes.iter().rev().fold(sign, |number, byte| number << 8 | i128::from(*byte)))
}
