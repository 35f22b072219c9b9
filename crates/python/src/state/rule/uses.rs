//! What a function's code does by name, with no look at any object.

use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use super::steps::{Code, Step, Verb, is_one_of, mutation};

/// Their argument goes on beyond the module.
const IMPORTERS_OF_OBJECTS: &str = "resolve_name import_string";

impl Code {
    /// The steps that may have made that input, or what it is a part of.
    fn roots(&self, step: &Step, input: usize, through_parts: bool) -> Vec<&Step> {
        let (mut stack, mut seen, mut roots) =
            (self.input(step, input).collect::<Vec<_>>(), FxHashSet::default(), Vec::new());
        while let Some(step) = stack.pop() {
            let is_part = matches!(step.verb, Verb::Attribute(_) | Verb::Item | Verb::Each | Verb::Call(_));
            if matches!(step.verb, Verb::Local) || through_parts && is_part {
                stack.extend(self.input(step, 0).filter(|it| seen.insert(std::ptr::from_ref(*it))));
            } else {
                roots.push(step);
            }
        }
        roots
    }

    /// Whether it uses one of these other than to call it with a module's name as a constant.
    pub fn computes_import(&self, py: Python<'_>, importers: &[&str]) -> bool {
        let name = |step: &Step| match step.verb {
            Verb::Global(it) | Verb::Attribute(it) => Some(it).filter(|it| importers.contains(&&**it)),
            _ => None,
        };
        let is_constant =
            |call: &Step| call.inputs.len() == 2 && self.input(call, 1).all(|it| it.text(py).is_some());
        self.steps.iter().filter_map(|it| Some((it, name(it)?))).any(|(importer, name)| {
            let calls = self.steps.iter().filter(|it| {
                matches!(it.verb, Verb::Call(_))
                    && self.roots(it, 0, false).iter().any(|it| std::ptr::eq(*it, importer))
            });
            let calls: Vec<_> = calls.collect();
            is_one_of(&name, IMPORTERS_OF_OBJECTS) || calls.is_empty() || !calls.into_iter().all(is_constant)
        })
    }
}

/// What one piece of code does by name, with the functions that it defines.
#[pyclass(frozen, get_all, module = "hopstep._core")]
#[derive(Default)]
pub struct Uses {
    globals_read: FxHashSet<String>,
    globals_written: FxHashSet<String>,
    /// The globals and attributes that one of those uses, and does not add to.
    not_counted: FxHashSet<String>,
    /// All its globals and attributes.
    names: FxHashSet<String>,
    /// Its parameters and cells below which it writes, and the free variables that it assigns.
    variables_written: FxHashSet<String>,
}

#[pymethods]
impl Uses {
    #[new]
    fn new(code: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (py, mut uses, mut codes) = (code.py(), Self::default(), vec![Code::of(code)?]);
        let outermost = codes[0].clone();
        while let Some(code) = codes.pop() {
            let (mut named, mut counted) = (FxHashSet::default(), FxHashSet::default());
            for step in &code.steps {
                let holder = match &step.verb {
                    Verb::SetItem => Some(1),
                    Verb::Attribute(name) => mutation(name).map(|_| 0),
                    _ => None,
                };
                for holder in holder.into_iter().flat_map(|it| code.input(step, it)) {
                    if let Verb::Global(name) = &holder.verb {
                        uses.globals_written.insert(name.to_string());
                    }
                }
                let holder = holder.or(matches!(step.verb, Verb::SetAttribute(_)).then_some(1));
                for root in holder.into_iter().flat_map(|it| code.roots(step, it, true)) {
                    uses.variables_written.extend(match root.verb {
                        Verb::Cell(name) => Some(name.to_string()),
                        Verb::Parameter(at) if code.id() == outermost.id() => {
                            Some(code.parameters[at].to_string())
                        }
                        _ => None,
                    });
                }
                match &step.verb {
                    Verb::SetCell(name) if code.free.contains(name) => {
                        _ = uses.variables_written.insert(name.to_string())
                    }
                    Verb::Function(inner) => codes.push(Code::of(inner.bind(py))?),
                    Verb::Global(name) => _ = uses.globals_read.insert(name.to_string()),
                    Verb::SetGlobal(name) => _ = uses.globals_written.insert(name.to_string()),
                    _ => {}
                }
                if let Verb::Global(it) | Verb::SetGlobal(it) | Verb::Attribute(it) | Verb::SetAttribute(it) =
                    &step.verb
                {
                    uses.names.insert(it.to_string());
                    let adds = code.input(step, 0).any(|it| matches!(it.verb, Verb::InPlace));
                    (if adds { &mut counted } else { &mut named }).insert(it.to_string());
                }
            }
            uses.not_counted.extend(named.difference(&counted).cloned());
        }
        Ok(uses)
    }
}
