//! Pickles to values: the part of the pickle machine that `write` uses.
//!
//! Python's own pickles begin with a frame, which is unknown here, so they are passed on at once.

use hopstep_pickled::op;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyTuple};
use smallvec::SmallVec;

use crate::strings::Strings;
use crate::{AFTER_REF, BEFORE_REF, LONG_BYTES, PROTOCOL, RefId};

static STRINGS: Mutex<Strings> = Mutex::new(Strings::new());

struct Machine<'a, 'py> {
    py: Python<'py>,
    rest: &'a [u8],
    strings: &'a mut Strings,
    stack: SmallVec<[Bound<'py, PyAny>; 64]>,
    /// The stack's height at each open `MARK`. Nothing under the last can be reached.
    marks: SmallVec<[usize; 8]>,
    memo: SmallVec<[Bound<'py, PyAny>; 16]>,
}

/// Gives what `pickle.loads` would, with `restore` in place of `hopstep._core._ref`.
pub fn read<'py>(
    py: Python<'py>,
    pickle: &[u8],
    restore: impl Fn(RefId) -> Option<Bound<'py, PyAny>>,
) -> Option<Bound<'py, PyAny>> {
    let rest = pickle.strip_prefix(&[op::PROTO, PROTOCOL])?;
    // It is taken if making an object has run a finaliser.
    let strings = &mut *STRINGS.try_lock()?;
    let mut machine =
        Machine { py, rest, strings, stack: SmallVec::new(), marks: SmallVec::new(), memo: SmallVec::new() };
    loop {
        match machine.array()? {
            [op::STOP] => return machine.start_of_last(1).and_then(|_| machine.stack.pop()),
            [op::GLOBAL] => {
                let id = machine.ref_id()?;
                machine.stack.push(restore(id)?);
            }
            [code] => machine.step(code)?,
        }
    }
}

impl<'a, 'py> Machine<'a, 'py> {
    #[inline(always)]
    fn step(&mut self, code: u8) -> Option<()> {
        match code {
            op::MARK => self.marks.push(self.stack.len()),
            op::MEMOIZE => self.memo.push(self.stack[self.start_of_last(1)?].clone()),
            op::APPENDS => {
                let (list, start) = self.close_mark()?;
                let list = self.stack[list].cast_exact::<PyList>().ok()?;
                self.stack[start..].iter().try_for_each(|item| list.append(item).ok())?;
                self.stack.truncate(start);
            }
            op::SETITEMS => {
                let (dict, start) = self.close_mark()?;
                let dict = self.stack[dict].cast_exact::<PyDict>().ok()?;
                let (entries, []) = self.stack[start..].as_chunks() else { return None };
                entries.iter().try_for_each(|[key, item]| dict.set_item(key, item).ok())?;
                self.stack.truncate(start);
            }
            _ => {
                let value = self.value(code)?;
                self.stack.push(value);
            }
        }
        Some(())
    }

    #[inline(always)]
    fn value(&mut self, code: u8) -> Option<Bound<'py, PyAny>> {
        let py = self.py;
        let int = |number: i64| PyInt::new(py, number).into_any();
        Some(match code {
            op::NONE => py.None().into_bound(py),
            op::NEWTRUE | op::NEWFALSE => PyBool::new(py, code == op::NEWTRUE).to_owned().into_any(),
            op::BININT1 => int(u8::from_le_bytes(self.array()?).into()),
            op::BININT2 => int(u16::from_le_bytes(self.array()?).into()),
            op::BININT => int(i32::from_le_bytes(self.array()?).into()),
            op::LONG1 => int(signed(self.counted(true)?)?),
            op::BINFLOAT => PyFloat::new(py, f64::from_be_bytes(self.array()?)).into_any(),
            op::SHORT_BINUNICODE | op::BINUNICODE => {
                let text = self.counted(code == op::SHORT_BINUNICODE)?;
                self.strings.get(py, text)?.into_any()
            }
            op::SHORT_BINBYTES | op::BINBYTES => {
                let bytes = self.counted(code == op::SHORT_BINBYTES).filter(|it| it.len() < LONG_BYTES)?;
                PyBytes::new(py, bytes).into_any()
            }
            op::BINGET | op::LONG_BINGET => {
                let place = self.number(code == op::BINGET)?;
                self.memo.get(place)?.clone()
            }
            op::EMPTY_TUPLE => PyTuple::empty(py).into_any(),
            op::EMPTY_LIST => PyList::empty(py).into_any(),
            op::EMPTY_DICT => PyDict::new(py).into_any(),
            op::TUPLE1..=op::TUPLE3 => self.tuple(self.start_of_last(usize::from(code - op::TUPLE1) + 1)?)?,
            op::TUPLE => self.marks.pop().and_then(|start| self.tuple(start))?,
            _ => return None,
        })
    }

    fn tuple(&mut self, start: usize) -> Option<Bound<'py, PyAny>> {
        PyTuple::new(self.py, self.stack.drain(start..)).ok().map(Bound::into_any)
    }

    /// Where on the stack the marked items' container is, and where they start.
    fn close_mark(&mut self) -> Option<(usize, usize)> {
        let start = self.marks.pop()?;
        Some((self.reachable(start.checked_sub(1)?)?, start))
    }

    fn start_of_last(&self, count: usize) -> Option<usize> {
        self.reachable(self.stack.len().checked_sub(count)?)
    }

    fn reachable(&self, index: usize) -> Option<usize> {
        self.marks.last().is_none_or(|mark| index >= *mark).then_some(index)
    }

    fn ref_id(&mut self) -> Option<RefId> {
        let (id, rest) = self.rest.strip_prefix(BEFORE_REF)?.split_first_chunk()?;
        self.rest = rest.strip_prefix(AFTER_REF)?;
        Some(*id)
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (array, rest) = self.rest.split_first_chunk()?;
        self.rest = rest;
        Some(*array)
    }

    /// An unsigned number of one byte, or else of four.
    fn number(&mut self, is_short: bool) -> Option<usize> {
        Some(if is_short { self.array::<1>()?[0].into() } else { u32::from_le_bytes(self.array()?) as usize })
    }

    fn counted(&mut self, is_short: bool) -> Option<&'a [u8]> {
        let count = self.number(is_short)?;
        self.rest.split_off(..count)
    }
}

fn signed(bytes: &[u8]) -> Option<i64> {
    let (top, lower) = bytes.split_last().filter(|_| bytes.len() <= size_of::<i64>())?;
    Some(lower.iter().rev().fold(top.cast_signed().into(), |number, byte| number << 8 | i64::from(*byte)))
}
