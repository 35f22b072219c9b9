//! Expressions. Simple ones over plain data are evaluated in place; the rest need the sandbox.

use hopstep_discreet::Quiet;
use hopstep_protocol::debug::Input;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};

use super::display::{exception, shorten, type_name};
use super::implied::{self, Implied};
pub(crate) use super::in_place::Failure;
use super::in_place::{InPlace, Outcome, truth};
use super::statements;
use super::syntax::Node;
use crate::frames::Scope;
use crate::guard::unseen;
use crate::inspect::known::import;
use crate::source;

pub(crate) struct Expression {
    input: Input,
    tree: Result<Node, PyErr>,
    implied: Option<Implied>,
}

impl Expression {
    pub fn parse(py: Python<'_>, text: &str) -> Self {
        Self::of(py, text.to_owned().into())
    }

    pub fn of(py: Python<'_>, input: Input) -> Self {
        let tree =
            source::parse(py, input.text.trim(), "eval").and_then(|tree| Node::of(&tree.getattr("body")?));
        Self { input, tree, implied: None }
    }

    /// For a breakpoint or a catch, where nothing can be imported first.
    pub fn condition(py: Python<'_>, text: &str) -> Self {
        Self { implied: Some(Implied::new(text)), ..Self::parse(py, text) }
    }

    pub fn in_place<'py>(&self, py: Python<'py>, scope: &Scope) -> Outcome<'py> {
        let tree = self.tree.as_ref().map_err(|error| error.clone_ref(py))?;
        if !self.input.scratch.is_empty() {
            return Err(Failure::NeedsSandbox("to unpickle a name".into()));
        }
        // Some of the trusted code is Python.
        let _unseen = unseen();
        let _quiet = Quiet::begin(py)?;
        let _context = scope.home.enter(py)?;
        InPlace::new(py, scope, self.implied.as_ref()).value(tree)
    }

    pub fn is_true_in_place(&self, py: Python<'_>, scope: &Scope) -> Result<bool, Failure> {
        truth(&self.in_place(py, scope)?)
    }

    /// Whether some values would let it be evaluated in place.
    pub fn is_simple(&self, py: Python<'_>) -> PyResult<bool> {
        self.tree.as_ref().map(Node::is_simple).map_err(|error| error.clone_ref(py))
    }

    /// The input, if it is not one expression.
    pub fn as_statements(&self) -> Option<&Input> {
        self.tree.is_err().then_some(&self.input)
    }

    /// Runs whatever the expression says. Only for the sandbox.
    pub fn run<'py>(&self, py: Python<'py>, scope: &Scope) -> PyResult<Bound<'py, PyAny>> {
        let names = statements::names(py, scope, &self.input)?;
        let mut asks_for_locals = false;
        for word in self.input.text.split(|letter: char| !letter.is_alphanumeric() && letter != '_') {
            asks_for_locals |= word == "locals";
            if word == implied::LABELS && !names.contains(word)? {
                names.set_item(word, implied::labels(py, scope)?)?;
            }
            if let (Some(implied), false) = (&self.implied, names.contains(word)?) {
                implied.imported(py, word).map(|value| names.set_item(word, value)).transpose()?;
            }
        }
        if asks_for_locals && self.tree.is_ok() {
            return self.run_as_function(scope, &names);
        }
        import(py, "builtins")?.call_method1("eval", (self.input.text.trim(), names))
    }

    /// The frame's variables and the engineer's are its parameters. With one dict, `locals()` would give the globals too.
    fn run_as_function<'py>(&self, scope: &Scope, names: &Bound<'py, PyDict>) -> PyResult<Bound<'py, PyAny>> {
        let py = names.py();
        let (own, keyword) = (PyDict::new(py), import(py, "keyword")?);
        let variables = scope.locals.bind(py).keys().into_iter().filter_map(|name| name.extract().ok());
        for name in variables.chain(self.input.scratch.iter().map(|(name, _)| name.clone())) {
            let name = PyString::new(py, &name);
            if name.call_method0("isidentifier")?.is_truthy()?
                && !keyword.call_method1("iskeyword", (&name,))?.is_truthy()?
                && let Some(value) = names.get_item(&name)?
            {
                own.set_item(name, value)?;
            }
        }
        let parameters: Vec<String> = own.keys().extract()?;
        let text = format!("lambda {}: ({}\n)", parameters.join(", "), self.input.text.trim());
        import(py, "builtins")?.call_method1("eval", (text, names))?.call1(own.values().to_tuple())
    }
}

/// All the names in one new dict, or a generator expression would not see the locals.
pub(crate) fn namespace<'py>(py: Python<'py>, scope: &Scope) -> PyResult<Bound<'py, PyDict>> {
    let names = scope.globals.bind(py).copy()?;
    for name in names.keys() {
        if scope.hides(&name)? {
            names.del_item(name)?;
        }
    }
    names.update(scope.locals.bind(py).as_mapping())?;
    Ok(names)
}

/// An exception as Python prints it. Only for the sandbox.
pub(crate) fn printed(py: Python<'_>, error: &PyErr) -> String {
    match error.value(py).str().map(|message| shorten(&message.to_string_lossy())) {
        Ok(message) if !message.is_empty() => format!("{}: {message}", type_name(error.value(py))),
        _ => exception(py, error),
    }
}
