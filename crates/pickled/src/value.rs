//! What a pickle would build. Values name each other by index, as they can be shared and cyclic.

use std::ops::Index;

pub type Id = u32;

pub enum Value<'a> {
    None,
    Bool(bool),
    Int(i128),
    /// Little-endian two's complement, of more than 16 bytes.
    BigInt(&'a [u8]),
    Float(f64),
    /// UTF-8, but for lone surrogates.
    Str(&'a [u8]),
    Bytes(&'a [u8]),
    ByteArray(&'a [u8]),
    /// A dict's items are its keys and values in turn.
    Items(Kind, Vec<Id>),
    Global {
        module: Id,
        name: Id,
    },
    Persistent(Id),
    Object(Box<Object>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Tuple,
    List,
    Dict,
    Set,
    FrozenSet,
}

/// The recipe that `__reduce__` gave.
#[derive(Default)]
pub struct Object {
    /// Whether `maker` is a class whose `__new__` is called.
    pub is_new: bool,
    pub maker: Id,
    pub args: Id,
    pub kwargs: Option<Id>,
    pub appended: Vec<Id>,
    /// Keys and values in turn.
    pub assigned: Vec<Id>,
    pub state: Option<Id>,
    /// The calls that were made on it for their effect, which is how a state setter is pickled.
    pub setters: Vec<Id>,
}

#[derive(Default)]
pub struct Graph<'a> {
    pub values: Vec<Value<'a>>,
    pub root: Id,
}

impl<'a> Index<Id> for Graph<'a> {
    type Output = Value<'a>;

    fn index(&self, id: Id) -> &Value<'a> {
        &self.values[id as usize]
    }
}

impl<'a> Graph<'a> {
    pub fn str(&self, id: Id) -> Option<&'a [u8]> {
        if let Value::Str(text) = self[id] { Some(text) } else { None }
    }

    pub fn items(&self, id: Id, kind: Kind) -> Option<&[Id]> {
        match &self[id] {
            Value::Items(found, items) if *found == kind => Some(items),
            _ => None,
        }
    }

    /// Its module and its name.
    pub fn global(&self, id: Id) -> Option<(&'a [u8], &'a [u8])> {
        let Value::Global { module, name } = self[id] else { return None };
        self.str(module).zip(self.str(name))
    }
}
