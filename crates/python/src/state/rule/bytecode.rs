//! Reads bytecode once, from top to bottom, with steps on its stack in place of values.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use smallvec::smallvec;

use super::steps::{Code, Made, Name, Slot, Step, Verb, is_one_of, mutation};
use crate::imported;
use crate::state::code::is_code;

/// What a call has on the stack beside a function that is no method.
const NULL: usize = usize::MAX;
const COMPUTING: &str = "BINARY UNARY COMPARE IS FORMAT CONVERT BUILD";
const ENDING: &str = "RETURN_VALUE RETURN_CONST RAISE_VARARGS RERAISE JUMP_FORWARD";
/// A handler of one of these may be a lazy set-up.
const OF_MISSING: &str = "NameError AttributeError LookupError KeyError IndexError TypeError";
const SPECIAL: [&str; 4] = ["__enter__", "__exit__", "__aenter__", "__aexit__"];
/// The arguments of `BINARY_OP`.
const IN_PLACE: Range<usize> = 13..26;
const SUBSCRIPT: usize = 26;
const NEW_LOCALS: usize = 2;
const HAS_REST: usize = 4;
const HAS_KEYWORDS: usize = 8;

/// Each opcode's name, and those that are jumps.
static OPCODES: PyOnceLock<(Vec<String>, Vec<usize>)> = PyOnceLock::new();
static EFFECTS: Mutex<BTreeMap<(usize, usize, bool), isize>> = Mutex::new(BTreeMap::new());

struct Instruction {
    opcode: usize,
    name: &'static str,
    argument: usize,
    offset: usize,
}

#[derive(Clone, Default)]
struct Frame {
    stack: Vec<Made>,
    locals: Vec<Made>,
    is_recovery: bool,
}

struct Reader<'py> {
    code: Bound<'py, PyAny>,
    names: Vec<Name>,
    constants: Vec<Bound<'py, PyAny>>,
    is_class: bool,
    steps: Vec<Step>,
    frame: Frame,
    offset: usize,
    is_certain: bool,
    blocks: Vec<Range<usize>>,
    keywords: Vec<Name>,
}

pub fn read(code: &Bound<'_, PyAny>) -> PyResult<Code> {
    let py = code.py();
    let number = |name| code.getattr(name)?.extract::<usize>();
    let names = |name| code.getattr(name).map(|it| names_in(&it));
    let (flags, positional) = (number("co_flags")?, number("co_argcount")?);
    let (has_rest, has_keywords) = (flags & HAS_REST != 0, flags & HAS_KEYWORDS != 0);
    let mut parameters = names("co_varnames")?;
    parameters.truncate(
        positional + number("co_kwonlyargcount")? + usize::from(has_rest) + usize::from(has_keywords),
    );
    let path: String = code.getattr("co_qualname")?.extract()?;
    let bytes: Vec<u8> = code.getattr("co_code")?.extract()?;
    let mut reader = Reader {
        code: code.clone(),
        names: names("co_names")?,
        constants: code.getattr("co_consts")?.extract()?,
        is_class: flags & NEW_LOCALS == 0 && !path.starts_with('<'),
        steps: Vec::new(),
        frame: Frame::default(),
        offset: 0,
        is_certain: true,
        blocks: std::iter::once(0..bytes.len()).collect(),
        keywords: Vec::new(),
    };
    let cells = names("co_cellvars")?;
    for (index, name) in parameters.iter().enumerate() {
        let made = reader.add(Verb::Parameter(index), vec![]);
        if cells.contains(name) {
            reader.add(Verb::SetCell(*name), vec![made.clone()]);
        }
        reader.frame.locals.push(made);
    }
    reader.frame.locals.resize(number("co_nlocals")?, Made::new());
    reader.read_all(&bytes)?;
    Ok(Code {
        object: code.clone().unbind(),
        steps: reader.steps,
        path,
        parameters,
        positional,
        has_rest,
        has_keywords,
        is_function: flags & NEW_LOCALS != 0,
        free: names("co_freevars")?,
        has_handlers: code.getattr(intern!(py, "co_exceptiontable"))?.is_truthy()?,
        length: bytes.len(),
    })
}

fn names_in(tuple: &Bound<'_, PyAny>) -> Vec<Name> {
    tuple.try_iter().into_iter().flatten().filter_map(|it| Name::of(&it.ok()?)).collect()
}

impl Instruction {
    fn effect(&self, py: Python<'_>, jumps: bool) -> PyResult<isize> {
        let key = (self.opcode, self.argument, jumps);
        if let Some(known) = EFFECTS.lock().get(&key) {
            return Ok(*known);
        }
        let has_argument = self.opcode >= imported!(py, "opcode", "HAVE_ARGUMENT")?.extract()?;
        let keywords = pyo3::types::IntoPyDict::into_py_dict([("jump", jumps)], py)?;
        let arguments = (self.opcode, has_argument.then_some(self.argument));
        let effect = imported!(py, "opcode", "stack_effect")?.call(arguments, Some(&keywords))?.extract()?;
        EFFECTS.lock().insert(key, effect);
        Ok(effect)
    }
}

impl Frame {
    fn join(&mut self, other: &Self) {
        self.is_recovery &= other.is_recovery;
        let stacks = self.stack.iter_mut().rev().zip(other.stack.iter().rev());
        for (ours, theirs) in stacks.chain(self.locals.iter_mut().zip(&other.locals)) {
            for step in theirs {
                if !ours.contains(step) {
                    ours.push(*step);
                }
            }
        }
    }
}

impl<'py> Reader<'py> {
    fn read_all(&mut self, bytes: &[u8]) -> PyResult<()> {
        let py = self.code.py();
        let (names, jumps) = OPCODES.get_or_try_init(py, || {
            let names = imported!(py, "opcode", "opname")?.extract()?;
            PyResult::Ok((names, imported!(py, "opcode", "hasjrel")?.extract()?))
        })?;
        let (mut instructions, mut argument) = (Vec::new(), 0);
        // Zero is a cache's place.
        for (index, pair) in bytes.chunks_exact(2).enumerate().filter(|(_, it)| it[0] != 0) {
            let (opcode, offset) = (usize::from(pair[0]), 2 * index);
            argument = argument << 8 | usize::from(pair[1]);
            instructions.push(Instruction { opcode, name: &names[opcode], argument, offset });
            argument *= usize::from(names[opcode] == "EXTENDED_ARG");
        }
        let (mut arriving, mut goes_on, mut has_returned) = (BTreeMap::<usize, Frame>::new(), true, false);
        for (index, it) in instructions.iter().enumerate() {
            self.offset = it.offset;
            self.blocks.retain(|block| block.contains(&it.offset));
            match arriving.remove(&it.offset) {
                Some(other) if goes_on => self.frame.join(&other),
                Some(other) => self.frame = other,
                None => {}
            }
            self.frame.is_recovery |= it.name == "PUSH_EXC_INFO";
            self.is_certain = arriving.is_empty() && !has_returned;
            has_returned |= is_one_of(it.name, "RETURN_VALUE RETURN_CONST")
                || it.name == "PUSH_EXC_INFO" && self.is_certain;
            goes_on = !is_one_of(it.name, ENDING) && !it.name.starts_with("JUMP_BACKWARD");
            let is_jump =
                jumps.contains(&it.opcode) && !it.name.contains("BACKWARD") && !it.name.starts_with("END");
            let target =
                instructions.get(index + 1).filter(|_| is_jump).map(|next| next.offset + 2 * it.argument);
            if let Some(target) = target {
                let mut frame = self.frame.clone();
                frame
                    .stack
                    .resize(frame.stack.len().saturating_add_signed(it.effect(py, true)?), Made::new());
                arriving.entry(target).and_modify(|it| it.join(&frame)).or_insert(frame);
            }
            self.read_one(it, it.effect(py, false)?)?;
            if let Some(target) = target.filter(|_| goes_on && it.name != "SEND") {
                self.blocks.push(it.offset..target);
            }
        }
        Ok(())
    }

    fn add(&mut self, verb: Verb, mut inputs: Vec<Made>) -> Made {
        inputs.iter_mut().for_each(|made| made.retain(|it| *it != NULL));
        let (offset, is_certain, block) =
            (self.offset, self.is_certain, self.blocks.last().cloned().unwrap_or_default());
        self.steps.push(Step {
            verb,
            inputs,
            offset,
            is_certain,
            is_recovery: self.frame.is_recovery,
            block,
            is_target: false,
            is_discarded: false,
        });
        smallvec![self.steps.len() - 1]
    }

    fn push(&mut self, verb: Verb, inputs: Vec<Made>) {
        let made = self.add(verb, inputs);
        self.frame.stack.push(made);
    }

    fn replace(&mut self, count: usize, verb: Verb) {
        let inputs = self.pop(count);
        self.push(verb, inputs);
    }

    /// An exception's handler has values that no instruction has pushed.
    fn pop(&mut self, count: usize) -> Vec<Made> {
        let mut popped: Vec<_> = (0..count).map(|_| self.pop_one()).collect();
        popped.reverse();
        popped
    }

    fn pop_one(&mut self) -> Made {
        self.frame.stack.pop().unwrap_or_default()
    }

    fn constant(&self, made: &Made) -> Option<Bound<'py, PyAny>> {
        let &[index] = &made[..] else { return None };
        let Verb::Constant(constant) = &self.steps.get(index)?.verb else { return None };
        Some(constant.bind(self.code.py()).clone())
    }

    fn mark_target(&mut self, made: &Made) {
        for index in made.iter().filter(|it| **it != NULL) {
            let step = &mut self.steps[*index];
            step.is_target = true;
            if matches!(step.verb, Verb::Attribute(_) | Verb::Item) {
                let holder = step.inputs[0].clone();
                self.mark_target(&holder);
            }
        }
    }

    fn cell(&self, it: &Instruction) -> PyResult<Name> {
        let name = self.code.call_method1(intern!(self.code.py(), "_varname_from_oparg"), (it.argument,))?;
        Ok(Name::new(name.py(), name.extract()?))
    }

    fn read_one(&mut self, it: &Instruction, effect: isize) -> PyResult<()> {
        let popped = (1 - effect).max(0).unsigned_abs();
        if is_one_of(it.name, "CALL CALL_KW CALL_FUNCTION_EX PRECALL KW_NAMES") {
            self.call(it, popped);
            return Ok(());
        }
        let size = self.frame.stack.len().saturating_add_signed(effect);
        match it.name.split_once('_') {
            _ if it.name.contains("_FAST") => self.local(it),
            Some(("LOAD", what)) => self.load(it, what)?,
            Some((verb @ ("STORE" | "DELETE"), what)) => self.store(it, what, verb == "STORE")?,
            _ => self.compute(it, popped)?,
        }
        let is_for_call = is_one_of(it.name, "PUSH_NULL LOAD_METHOD LOAD_SPECIAL LOAD_ATTR LOAD_SUPER_ATTR");
        self.frame.stack.resize(size, if is_for_call { smallvec![NULL] } else { Made::new() });
        Ok(())
    }

    fn local(&mut self, it: &Instruction) {
        let verbs: Vec<_> = it.name.split('_').filter(|it| is_one_of(it, "LOAD STORE")).collect();
        let indexes = if verbs.len() == 2 { [it.argument >> 4, it.argument & 15] } else { [it.argument; 2] };
        for (verb, index) in verbs.into_iter().zip(indexes) {
            if verb == "LOAD" {
                self.push(Verb::Local, vec![self.frame.locals.get(index).cloned().unwrap_or_default()]);
            } else if let (value, Some(local)) = (self.pop_one(), self.frame.locals.get_mut(index)) {
                *local = value;
            }
        }
    }

    fn load(&mut self, it: &Instruction, what: &str) -> PyResult<()> {
        let py = self.code.py();
        match what {
            "CONST" => {
                let constant = &self.constants[it.argument];
                let verb = if is_code(constant) { Verb::Function } else { Verb::Constant };
                self.push(verb(constant.clone().unbind()), vec![]);
            }
            "SMALL_INT" => {
                self.push(Verb::Constant(it.argument.into_pyobject(py)?.into_any().unbind()), vec![])
            }
            "GLOBAL" => {
                self.frame.is_recovery &= !is_one_of(&self.names[it.argument >> 1], OF_MISSING);
                // What is called may be an attribute or an item of the global, so that stays on top.
                self.frame.stack.extend((it.argument & 1 == 1).then(|| smallvec![NULL]));
                self.push(Verb::Global(self.names[it.argument >> 1]), vec![]);
            }
            "NAME" => self.push(Verb::Global(self.names[it.argument]), vec![]),
            "DEREF" | "CLASSDEREF" => self.push(Verb::Cell(self.cell(it)?), vec![]),
            "ATTR" | "METHOD" => {
                let has_flag = py.version_info() >= (3, 12);
                self.replace(1, Verb::Attribute(self.names[it.argument >> usize::from(has_flag)]));
            }
            "SPECIAL" => {
                self.replace(1, Verb::Attribute(Name::new(py, SPECIAL.get(it.argument).unwrap_or(&""))))
            }
            "SUPER_ATTR" => {
                let function = self.pop(3).swap_remove(0);
                let above = self.add(Verb::Call(vec![]), vec![function]);
                self.push(Verb::Attribute(self.names[it.argument >> 2]), vec![above]);
            }
            _ => {}
        }
        Ok(())
    }

    fn store(&mut self, it: &Instruction, what: &str, has_value: bool) -> PyResult<()> {
        let (verb, count) = match what {
            "ATTR" => (Verb::SetAttribute(self.names[it.argument]), 1),
            "SUBSCR" => (Verb::SetItem, 2),
            "SLICE" => (Verb::SetItem, 3),
            "DEREF" => (Verb::SetCell(self.cell(it)?), 0),
            "NAME" if self.is_class => return Ok(()),
            "NAME" | "GLOBAL" => (Verb::SetGlobal(self.names[it.argument]), 0),
            _ => return Ok(()),
        };
        let mut place = self.pop(count);
        let value = if has_value { self.pop_one() } else { Made::new() };
        let added_to =
            value.iter().filter_map(|it| self.steps.get(*it)).filter(|it| matches!(it.verb, Verb::InPlace));
        for target in
            place.iter().take(1).chain(added_to.map(|it| &it.inputs[0])).cloned().collect::<Vec<_>>()
        {
            self.mark_target(&target);
        }
        if what == "SLICE" {
            place.splice(1.., [Made::new()]);
        }
        self.add(verb, [vec![value], place].concat());
        Ok(())
    }

    fn call(&mut self, it: &Instruction, popped: usize) {
        let count = match it.name {
            "KW_NAMES" => return self.keywords = names_in(&self.constants[it.argument]),
            "PRECALL" => return,
            "CALL_FUNCTION_EX" => popped,
            _ => it.argument + 2,
        };
        if it.name == "CALL_KW" {
            let names = self.pop_one();
            self.keywords = self.constant(&names).map(|it| names_in(&it)).unwrap_or_default();
        }
        let (mut inputs, keywords) = (self.pop(count), std::mem::take(&mut self.keywords));
        inputs.retain(|it| !it.contains(&NULL));
        inputs.resize(inputs.len().max(1 + keywords.len()), Made::new());
        self.push(if it.name == "CALL_FUNCTION_EX" { Verb::Spread } else { Verb::Call(keywords) }, inputs);
    }

    fn discard(&mut self, top: &Made) {
        let Some(last) = self.steps.len().checked_sub(1).filter(|it| top.contains(it)) else { return };
        if matches!(self.steps[last].verb, Verb::Call(_) | Verb::Spread) {
            self.steps[last].is_discarded = true;
            let mut called = self.steps[last].inputs[0].clone();
            called.retain(
                |it| matches!(&self.steps[*it].verb, Verb::Attribute(name) if mutation(name).is_some()),
            );
            self.mark_target(&called);
        }
    }

    fn compute(&mut self, it: &Instruction, popped: usize) -> PyResult<()> {
        let (py, top) = (self.code.py(), self.frame.stack.last().cloned().unwrap_or_default());
        match it.name {
            "COPY" | "SWAP" => {
                let mut values = self.pop(it.argument);
                if it.name == "COPY" {
                    values.push(values[0].clone())
                } else {
                    values.swap(0, it.argument - 1)
                }
                self.frame.stack.extend(values);
            }
            "POP_TOP" => self.discard(&top),
            "RETURN_VALUE" | "YIELD_VALUE" => {
                _ = self.add(Verb::Return { is_yield: it.name == "YIELD_VALUE" }, vec![top])
            }
            "RETURN_CONST" => {
                let value = self.add(Verb::Constant(self.constants[it.argument].clone().unbind()), vec![]);
                self.add(Verb::Return { is_yield: false }, vec![value]);
            }
            "BINARY_SUBSCR" => self.replace(2, Verb::Item),
            "BINARY_OP" if it.argument == SUBSCRIPT => self.replace(2, Verb::Item),
            "BINARY_OP" if IN_PLACE.contains(&it.argument) => self.replace(2, Verb::InPlace),
            "CONTAINS_OP" => self.replace(2, Verb::Contains),
            "FOR_ITER" => self.push(Verb::Each, vec![top]),
            "UNPACK_SEQUENCE" => {
                self.pop_one();
                for index in (0..it.argument).rev() {
                    let key = self.add(Verb::Constant(index.into_pyobject(py)?.into_any().unbind()), vec![]);
                    self.push(Verb::Item, vec![top.clone(), key]);
                }
            }
            "BEFORE_WITH" | "BEFORE_ASYNC_WITH" => {
                self.pop_one();
                let mut results = Vec::new();
                for method in &SPECIAL[if it.name == "BEFORE_WITH" { 0..2 } else { 2..4 }] {
                    let bound = self.add(Verb::Attribute(Name::new(py, method)), vec![top.clone()]);
                    results.insert(0, self.add(Verb::Call(vec![]), vec![bound]));
                }
                self.frame.stack.extend(results);
            }
            "IMPORT_NAME" => {
                let given = self.pop(2);
                let level = self.constant(&given[0]).and_then(|it| it.extract().ok()).unwrap_or(0);
                let names = self.constant(&given[1]).map(|it| names_in(&it)).unwrap_or_default();
                let flags = if py.version_info() >= (3, 15) { 2 } else { 0 };
                self.push(Verb::Import { module: self.names[it.argument >> flags], level, names }, vec![]);
            }
            "IMPORT_FROM" => self.push(Verb::Attribute(self.names[it.argument]), vec![top]),
            "MAKE_FUNCTION" | "SET_FUNCTION_ATTRIBUTE" => {
                self.pop(popped);
                self.frame.stack.push(top);
            }
            "BUILD_TUPLE" | "BUILD_LIST" | "BUILD_SET" => {
                self.replace(popped, Verb::Container((0..popped).map(Slot::Index).collect()));
            }
            "BUILD_MAP" => {
                let both = self.pop(popped);
                let keys =
                    both.iter().step_by(2).map(|it| self.constant(it).map_or(Slot::Any, |it| Slot::of(&it)));
                self.push(Verb::Container(keys.collect()), both.iter().skip(1).step_by(2).cloned().collect());
            }
            "BUILD_CONST_KEY_MAP" => {
                let keys: Vec<Bound<'_, PyAny>> =
                    self.constant(&top).map(|it| it.extract()).transpose()?.unwrap_or_default();
                self.pop_one();
                self.replace(popped - 1, Verb::Container(keys.iter().map(Slot::of).collect()));
            }
            "LIST_EXTEND" | "SET_UPDATE" | "DICT_MERGE" | "DICT_UPDATE" => {
                self.replace(2, Verb::Merge { is_list: it.name == "LIST_EXTEND" });
            }
            "LIST_APPEND" | "SET_ADD" | "MAP_ADD" => {
                let held = self.pop(it.argument + popped - 1);
                self.add(Verb::SetItem, vec![top, held[0].clone(), Made::new()]);
                self.frame.stack.extend(held);
            }
            name if name.split_once('_').is_some_and(|(first, _)| is_one_of(first, COMPUTING)) => {
                self.replace(popped, Verb::Computed);
            }
            _ => {}
        }
        Ok(())
    }
}
