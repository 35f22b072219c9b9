//! Keeps a frame evaluator from lengthening the life of a call's arguments, on Python 3.11.
//!
//! 3.11 moves them from the caller's stack into the new frame, but under an evaluator it copies them. `del` would then
//! free nothing, and `ndarray.resize` would refuse. So the caller's copies are let go. A running frame does not say how
//! deep its stack is, so that is worked out from its bytecode (journal/945).

use std::ffi::c_int;

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyTuple};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::fast_locals::InterpreterFrame;
use crate::frames::{Code, address};

unsafe extern "C" {
    /// Every CPython exports it, though the stable ABI does not list it.
    safe fn PyCompile_OpcodeStackEffectWithJump(operation: c_int, argument: c_int, jumps: c_int) -> c_int;
}

const CACHE: u8 = 0;
const RETURN_GENERATOR: u8 = 75;
const EXTENDED_ARG: u8 = 144;
const CALL: u8 = 171;
const FORWARD_JUMPS: [u8; 9] = [93, 110, 111, 112, 114, 115, 123, 128, 129];
const BACKWARD_JUMPS: [u8; 6] = [134, 140, 173, 174, 175, 176];
/// Returns, raises, and jumps with no condition.
const DEAD_ENDS: [u8; 6] = [83, 110, 119, 130, 134, 140];

/// Each `eval` of a string makes new code, so all are forgotten at this many.
const MAX_KNOWN: usize = 16_384;

/// By the address of the code. Locked only with Python's lock held.
static KNOWN: Mutex<FxHashMap<usize, Calls>> = Mutex::new(FxHashMap::with_hasher(FxBuildHasher));

struct Calls {
    /// By the address of the instruction.
    all: FxHashMap<usize, Call>,
    _code: Py<PyAny>,
}

/// It has a method and its object, or else null and a function, and then `count` arguments.
#[derive(Clone, Copy)]
struct Call {
    slot: usize,
    count: usize,
}

pub(super) fn forget() {
    let known = std::mem::take(&mut *KNOWN.lock());
    drop(known);
}

pub(super) fn learn(code: &Code<'_>) -> PyResult<()> {
    let bytes = |name| -> PyResult<_> { Ok(code.0.getattr(name)?.cast_into::<PyBytes>()?) };
    let plain = code.0.getattr("co_varnames")?;
    let mut variables = plain.len()? + code.0.getattr("co_freevars")?.len()?;
    for cell in code.0.getattr("co_cellvars")?.try_iter()? {
        variables += usize::from(!plain.contains(cell?)?);
    }
    let first = address(&code.0) + code.0.get_type().getattr("__basicsize__")?.extract::<usize>()?;
    let (bytecode, table, room) =
        (bytes("co_code")?, bytes("co_exceptiontable")?, code.number("co_stacksize")?);
    let calls = find_calls(bytecode.as_bytes(), table.as_bytes(), room as usize).into_iter().flatten();
    let all =
        calls.map(|(at, call)| (first + 2 * at, Call { slot: variables + call.slot, ..call })).collect();
    if KNOWN.lock().len() >= MAX_KNOWN {
        forget();
    }
    let _old = KNOWN.lock().insert(address(&code.0), Calls { all, _code: code.0.clone().unbind() });
    Ok(())
}

/// Each call by its instruction's index. `None` if the stack's depth is not the same by every path, or over `room`.
fn find_calls(bytecode: &[u8], table: &[u8], room: usize) -> Option<Vec<(usize, Call)>> {
    let (mut depths, mut calls) = (vec![None; bytecode.len() / 2], Vec::new());
    let mut starts = handlers(table);
    starts.push((0, 0));
    while let Some((start, mut depth)) = starts.pop() {
        let mut extension = 0;
        for at in start.. {
            match depths.get_mut(at)?.replace(depth) {
                Some(known) if known == depth => break,
                None if depth <= room => {}
                _ => return None,
            }
            let (operation, argument) = (bytecode[2 * at], extension | usize::from(bytecode[2 * at + 1]));
            extension = if operation == EXTENDED_ARG { argument << 8 } else { 0 };
            let after = |jumps| {
                let effect = match operation {
                    CACHE => 0,
                    // It goes on with the first value that is sent.
                    RETURN_GENERATOR => 1,
                    _ => PyCompile_OpcodeStackEffectWithJump(operation.into(), argument as c_int, jumps),
                };
                depth.checked_add_signed(effect as isize)
            };
            if operation == CALL {
                // `PRECALL` counts as having taken the arguments.
                (depth + argument <= room).then_some(())?;
                calls.push((at, Call { slot: depth.checked_sub(2)?, count: argument }));
            } else if FORWARD_JUMPS.contains(&operation) {
                starts.push((at + 1 + argument, after(1)?));
            } else if BACKWARD_JUMPS.contains(&operation) {
                starts.push(((at + 1).checked_sub(argument)?, after(1)?));
            }
            if DEAD_ENDS.contains(&operation) {
                break;
            }
            depth = after(0)?;
        }
    }
    Some(calls)
}

/// Where each exception handler begins, and the stack's depth there. An entry is four numbers, of six bits a byte.
fn handlers(table: &[u8]) -> Vec<(usize, usize)> {
    let number = |bytes: &[u8]| bytes.iter().fold(0, |number, byte| number << 6 | usize::from(byte & 63));
    let numbers: Vec<_> = table.split_inclusive(|byte| byte & 64 == 0).map(number).collect();
    numbers
        .as_chunks()
        .0
        .iter()
        .map(|&[_, _, target, depth]| (target, (depth >> 1) + (depth & 1) + 1))
        .collect()
}

fn holds(star: &Bound<'_, PyAny>, argument: *mut ffi::PyObject) -> bool {
    star.cast_exact::<PyTuple>().is_ok_and(|items| items.iter().any(|it| it.as_ptr() == argument))
        || star.cast_exact::<PyDict>().is_ok_and(|named| named.iter().any(|(_, it)| it.as_ptr() == argument))
}

/// Puts `None` in place of the caller's copies, if it is calling `callee` itself. False if its code needs `learn` first.
///
/// # Safety
/// `callee` has yet to start, and `caller` is the calling thread's innermost frame. The evaluator has seen all that
/// `caller` has called in this instruction: otherwise the call could be over, and `callee` an argument's finalizer.
pub(super) unsafe fn release(
    py: Python<'_>,
    caller: *mut InterpreterFrame,
    callee: *mut InterpreterFrame,
) -> bool {
    let slots = |frame: *mut InterpreterFrame| {
        // SAFETY: both frames are alive.
        unsafe { (&raw mut (*frame).variables).cast::<*mut ffi::PyObject>() }
    };
    // SAFETY: as above.
    let ([_, _, _, _, code, _, _, instruction], [function, ..]) =
        unsafe { ((*caller).pointers, (*callee).pointers) };
    let call =
        KNOWN.lock().get(&(code as usize)).map(|calls| calls.all.get(&(instruction as usize)).copied());
    let Some(Some(Call { slot, count })) = call else { return call.is_some() };
    // SAFETY: the first is within the caller's stack, and a new frame's stack top counts its variables.
    let (call, variables) = unsafe {
        let variables = std::slice::from_raw_parts(slots(callee), (*callee).stack_top as usize);
        (std::slice::from_raw_parts_mut(slots(caller).add(slot), count + 2), variables)
    };
    let is_in_star = |argument| {
        // SAFETY: a variable is null or a live object. Only a new `*args` or `**kwargs` has no other holder.
        let new = variables.iter().filter(|it| !it.is_null() && unsafe { ffi::Py_REFCNT(**it) } == 1);
        // SAFETY: as above.
        new.map(|it| unsafe { Bound::from_borrowed_ptr(py, *it) }).any(|it| holds(&it, argument))
    };
    let is_plain = call[0].is_null();
    if let [called, arguments @ ..] = &mut call[usize::from(is_plain)..]
        && *called == function
        && arguments.iter().all(|argument| variables.contains(argument) || is_in_star(*argument))
    {
        for argument in arguments {
            // SAFETY: the slot owned a reference, and the callee has another. CPython only drops what it finds there.
            unsafe { ffi::Py_DecRef(std::mem::replace(argument, py.None().into_ptr())) };
        }
    }
    true
}
