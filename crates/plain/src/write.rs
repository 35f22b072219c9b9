//! Values to pickles. No Python code runs meanwhile, so nothing can change, and no object needs to be held.

use bytes::Bytes;
use hopstep_pickled::op;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use pyo3::{Borrowed, PyTypeInfo, ffi};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::strings::SHORT_BYTES;
use crate::{AFTER_REF, BEFORE_REF, LONG_BYTES, PROTOCOL, RefId};

const MAX_DEPTH: u32 = 64;
/// Until a pickle is this long, repeating a short string costs less than remembering it.
const REPEATING_BYTES: usize = 2 << 10;
/// A long list goes in batches of this many items, so that they are still in the reader's cache when it adds them.
const BATCH_ITEMS: isize = 1024;
/// The most room that is kept for the next value.
const KEPT_BYTES: usize = 64 << 10;
const KEPT_OBJECTS: usize = 256;

static ROOM: Mutex<Room> =
    Mutex::new(Room { pickle: Vec::new(), memo: FxHashMap::with_hasher(FxBuildHasher) });

struct Room {
    pickle: Vec<u8>,
    /// By an object's address, its place in the reader's memo. `None` while a tuple's items are being written.
    memo: FxHashMap<usize, Option<u32>>,
}

struct Writer<'a, F> {
    room: &'a mut Room,
    memoized: u32,
    ref_id: F,
}

/// `ref_id` is asked once about each object of another type, and gives `None` unless that is a ref.
///
/// # Safety
///
/// `ref_id` must run no Python code, unless it then gives `None`.
pub unsafe fn write(
    value: &Bound<'_, PyAny>,
    ref_id: impl FnMut(&Bound<'_, PyAny>) -> Option<RefId>,
) -> Option<Bytes> {
    write_by(ref_id, |writer| writer.value(value, 0))
}

/// `write` for `(args, kwargs, ())`, which need not be made.
///
/// # Safety
///
/// As for `write`.
pub unsafe fn write_arguments(
    args: &Bound<'_, PyTuple>,
    kwargs: Option<&Bound<'_, PyDict>>,
    ref_id: impl FnMut(&Bound<'_, PyAny>) -> Option<RefId>,
) -> Option<Bytes> {
    write_by(ref_id, |writer| {
        match args.is_empty() {
            true => writer.op(op::EMPTY_TUPLE),
            false => writer.tuple(args, 2)?,
        }
        writer.op(op::EMPTY_DICT);
        kwargs.map_or(Some(()), |it| writer.entries(it, 2))?;
        writer.put(op::EMPTY_TUPLE, [op::TUPLE3]);
        Some(())
    })
}

fn write_by<F>(ref_id: F, fill: impl FnOnce(&mut Writer<'_, F>) -> Option<()>) -> Option<Bytes> {
    // It is taken if making an exception has run a finaliser.
    let room = &mut *ROOM.try_lock()?;
    room.pickle.extend([op::PROTO, PROTOCOL]);
    let written = fill(&mut Writer { room, memoized: 0, ref_id });
    room.pickle.push(op::STOP);
    if room.memo.capacity() > KEPT_OBJECTS {
        room.memo = FxHashMap::default();
    }
    room.memo.clear();
    if room.pickle.capacity() > KEPT_BYTES {
        let pickle = std::mem::take(&mut room.pickle);
        return written.map(|()| pickle.into_boxed_slice().into());
    }
    let pickle = written.map(|()| Bytes::copy_from_slice(&room.pickle));
    room.pickle.clear();
    pickle
}

impl<F: FnMut(&Bound<'_, PyAny>) -> Option<RefId>> Writer<'_, F> {
    #[inline(always)]
    fn value(&mut self, value: &Bound<'_, PyAny>, depth: u32) -> Option<()> {
        if let Some(string) = exactly::<PyString>(value) {
            let text = string.to_str().ok()?.as_bytes();
            if text.len() > SHORT_BYTES || self.room.pickle.len() > REPEATING_BYTES {
                return self.object(value, depth);
            }
            self.counted([op::SHORT_BINUNICODE, op::BINUNICODE], text)?;
        } else if let Some(int) = exactly::<PyInt>(value) {
            self.int(small(int)?);
        } else if let Some(float) = exactly::<PyFloat>(value) {
            self.put(op::BINFLOAT, float.value().to_be_bytes());
        } else if let Some(flag) = exactly::<PyBool>(value) {
            self.op(if flag.is_true() { op::NEWTRUE } else { op::NEWFALSE });
        } else if value.is_none() {
            self.op(op::NONE);
        } else {
            return self.object(value, depth);
        }
        Some(())
    }

    /// Writes a value whose identity is kept.
    fn object(&mut self, value: &Bound<'_, PyAny>, depth: u32) -> Option<()> {
        // SAFETY: the object is alive.
        let is_shared = unsafe { ffi::Py_REFCNT(value.as_ptr()) } != 1;
        let address = is_shared.then(|| value.as_ptr().addr());
        if let Some(place) = address.and_then(|address| self.room.memo.get(&address)) {
            // A tuple that holds itself is left to Python.
            return place.map(|place| self.recall(place));
        }
        let inside = Some(depth + 1).filter(|depth| *depth <= MAX_DEPTH)?;
        if let Some(dict) = exactly::<PyDict>(value) {
            self.op(op::EMPTY_DICT);
            self.memoize(address);
            return self.entries(dict, inside);
        } else if let Some(list) = exactly::<PyList>(value) {
            self.op(op::EMPTY_LIST);
            self.memoize(address);
            return self.items(list, inside);
        } else if let Some(tuple) = exactly::<PyTuple>(value) {
            if tuple.is_empty() {
                self.op(op::EMPTY_TUPLE);
                return Some(());
            }
            self.room.memo.extend(address.map(|address| (address, None)));
            self.tuple(tuple, inside)?;
        } else if let Some(string) = exactly::<PyString>(value) {
            self.counted([op::SHORT_BINUNICODE, op::BINUNICODE], string.to_str().ok()?.as_bytes())?;
        } else if let Some(bytes) = exactly::<PyBytes>(value) {
            let bytes = Some(bytes.as_bytes()).filter(|bytes| bytes.len() < LONG_BYTES)?;
            self.counted([op::SHORT_BINBYTES, op::BINBYTES], bytes)?;
        } else {
            let id = (self.ref_id)(value)?;
            self.op(op::GLOBAL);
            self.room.pickle.extend([BEFORE_REF, &id, AFTER_REF].concat());
        }
        self.memoize(address);
        Some(())
    }

    fn tuple(&mut self, tuple: &Bound<'_, PyTuple>, depth: u32) -> Option<()> {
        let mut items = tuple.iter_borrowed();
        let code = [op::TUPLE1, op::TUPLE2, op::TUPLE3].get(items.len() - 1).copied().unwrap_or(op::TUPLE);
        if code == op::TUPLE {
            self.op(op::MARK);
        }
        items.try_for_each(|item| self.value(&item, depth))?;
        self.op(code);
        Some(())
    }

    fn items(&mut self, list: &Bound<'_, PyList>, depth: u32) -> Option<()> {
        self.op(op::MARK);
        for index in 0..list.len().cast_signed() {
            if index % BATCH_ITEMS == BATCH_ITEMS - 1 {
                self.put(op::APPENDS, [op::MARK]);
            }
            // SAFETY: the list does not change, so the index is inside it and it keeps its item alive.
            let item = unsafe { Borrowed::from_ptr(list.py(), ffi::PyList_GetItem(list.as_ptr(), index)) };
            self.value(&item, depth)?;
        }
        self.op(op::APPENDS);
        Some(())
    }

    fn entries(&mut self, dict: &Bound<'_, PyDict>, depth: u32) -> Option<()> {
        let count = dict.len();
        if count == 0 {
            return Some(());
        }
        self.op(op::MARK);
        let (mut position, mut key, mut item) = (0, std::ptr::null_mut(), std::ptr::null_mut());
        for _ in 0..count {
            // SAFETY: the dict does not change, so it has this entry, and keeps both its parts alive.
            let entry = unsafe {
                ffi::PyDict_Next(dict.as_ptr(), &mut position, &mut key, &mut item);
                [key, item].map(|part| Borrowed::from_ptr(dict.py(), part))
            };
            entry.iter().try_for_each(|part| self.value(part, depth))?;
        }
        self.op(op::SETITEMS);
        Some(())
    }

    #[inline(always)]
    fn int(&mut self, number: i64) {
        match number {
            0..0x100 => self.put(op::BININT1, [number as u8]),
            0x100..0x1_0000 => self.put(op::BININT2, (number as u16).to_le_bytes()),
            -0x8000_0000..0x8000_0000 => self.put(op::BININT, (number as i32).to_le_bytes()),
            _ => {
                let bits_below_sign = (number ^ (number >> 63)).ilog2() as usize + 1;
                let width = bits_below_sign / 8 + 1;
                self.put(op::LONG1, [width as u8]);
                self.room.pickle.extend_from_slice(&number.to_le_bytes()[..width]);
            }
        }
    }

    #[inline(always)]
    fn counted(&mut self, [short, long]: [u8; 2], bytes: &[u8]) -> Option<()> {
        match u8::try_from(bytes.len()) {
            Ok(length) => self.put(short, [length]),
            Err(_) => self.put(long, u32::try_from(bytes.len()).ok()?.to_le_bytes()),
        }
        self.room.pickle.extend_from_slice(bytes);
        Some(())
    }

    /// An object that only one other holds is never met again, and has no `address`.
    fn memoize(&mut self, address: Option<usize>) {
        if let Some(address) = address {
            self.op(op::MEMOIZE);
            self.room.memo.insert(address, Some(self.memoized));
            self.memoized += 1;
        }
    }

    fn recall(&mut self, place: u32) {
        match u8::try_from(place) {
            Ok(place) => self.put(op::BINGET, [place]),
            Err(_) => self.put(op::LONG_BINGET, place.to_le_bytes()),
        }
    }

    #[inline(always)]
    fn op(&mut self, code: u8) {
        self.room.pickle.push(code);
    }

    #[inline(always)]
    fn put<const N: usize>(&mut self, code: u8, argument: [u8; N]) {
        let mut both = [code; 1 + size_of::<u64>()];
        both[1..][..N].copy_from_slice(&argument);
        self.room.pickle.extend_from_slice(&both[..1 + N]);
    }
}

/// Unlike `extract`, this makes no exception for a large number.
fn small(int: &Bound<'_, PyInt>) -> Option<i64> {
    let mut overflow = 0;
    // SAFETY: the object is a live `int`.
    let number = unsafe { ffi::PyLong_AsLongLongAndOverflow(int.as_ptr(), &mut overflow) };
    (overflow == 0).then_some(number)
}

/// Unlike a bare `cast_exact`, this makes no error for another type.
#[inline(always)]
fn exactly<'a, 'py, T: PyTypeInfo>(value: &'a Bound<'py, PyAny>) -> Option<&'a Bound<'py, T>> {
    value.is_exact_instance_of::<T>().then(|| value.cast_exact().ok())?
}
