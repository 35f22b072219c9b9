//! Evaluates an expression in the job's own process. It gives up before any step that could reach user code.

use std::ops::ControlFlow;

use pyo3::basic::CompareOp;
use pyo3::exceptions::PyNameError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyInt, PyList, PySet, PySlice, PyString, PyTuple};
use pyo3::{ffi, intern};
use rustc_hash::FxHashMap;

use super::attributes::{self, class_attribute};
use super::display::type_name;
use super::implied::{self, Implied};
use super::known::{Scalar, Shield, is_numeric_array};
use super::members;
use super::plain::{Budget, Shape, Survey, shape, weight};
use super::syntax::{Comprehension, Name, Node};
use crate::frames::{Scope, address};

const MAX_JOINED_TEXT: usize = 1 << 16;

pub(crate) enum Failure {
    /// Going on might run user code, change something or take long. The text completes "it needs ...".
    NeedsSandbox(String),
    Raised(PyErr),
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Self {
        crate::interrupts::keep(&error);
        Self::Raised(error)
    }
}

pub(super) type Outcome<'py> = Result<Bound<'py, PyAny>, Failure>;

/// Gives up unless it is `safe` to go on with `value`.
pub(super) fn require(safe: bool, value: &Bound<'_, PyAny>) -> Result<(), Failure> {
    if safe { Ok(()) } else { Err(Failure::NeedsSandbox(format!("code to run for a {}", type_name(value)))) }
}

pub(super) fn unsupported() -> Failure {
    Failure::NeedsSandbox("more of Python than simple expressions".into())
}

pub(super) struct InPlace<'a, 'py> {
    pub py: Python<'py>,
    scope: &'a Scope,
    implied: Option<&'a Implied>,
    /// The variables of the comprehensions that are running, outermost first.
    bound: Vec<(&'a Name, Bound<'py, PyAny>)>,
    budget: Budget,
    /// The dicts and sets whose keys are known to be plain, so that a loop of lookups is not quadratic.
    tables: FxHashMap<usize, Bound<'py, PyAny>>,
    pub shield: Shield<'py>,
}

impl<'a, 'py> InPlace<'a, 'py> {
    pub fn new(py: Python<'py>, scope: &'a Scope, implied: Option<&'a Implied>) -> Self {
        let (bound, budget, tables, shield) = Default::default();
        Self { py, scope, implied, bound, budget, tables, shield }
    }

    /// Gives up if the expression has now done too much. Call it before the work.
    pub fn spend(&mut self, steps: usize) -> Result<(), Failure> {
        if self.budget.spend(steps) {
            Ok(())
        } else {
            Err(Failure::NeedsSandbox("over a million steps".into()))
        }
    }

    pub fn value(&mut self, node: &'a Node) -> Outcome<'py> {
        let py = self.py;
        self.spend(1)?;
        match node {
            Node::Constant(value) => Ok(value.bind(py).clone()),
            Node::Name(name) => self.variable(name),
            Node::Attribute(owner, name) => attribute(&self.value(owner)?, name.bind(py)),
            Node::Subscript(container, key) => {
                let (container, key) = (self.value(container)?, self.value(key)?);
                self.item(&container, &key)
            }
            Node::Slice(bounds) => {
                let bounds = self.values(bounds)?;
                bounds.iter().try_for_each(|it| require(it.is_none() || shape(it) == Shape::Int, it))?;
                Ok(py.get_type::<PySlice>().call1(PyTuple::new(py, bounds)?)?)
            }
            Node::Collection(kind, items) => {
                let items = self.values(items)?;
                Ok(match kind.as_str() {
                    "tuple" => PyTuple::new(py, items)?.into_any(),
                    "list" => PyList::new(py, items)?.into_any(),
                    _ => {
                        items.iter().try_for_each(|item| self.plain(item))?;
                        PySet::new(py, items)?.into_any()
                    }
                })
            }
            Node::Unary(operator, operand) => {
                let operand = self.value(operand)?;
                match operator.as_str() {
                    "Not" => Ok(boolean(py, !truth(&operand)?)),
                    "USub" => self.number(&operand).and_then(|()| Ok(operand.neg()?)),
                    _ => Err(unsupported()),
                }
            }
            Node::Binary(left, operator, right) => {
                let (left, right) = (self.value(left)?, self.value(right)?);
                if !(operator == "Add" && is_short_text(&left) && is_short_text(&right)) {
                    self.number(&left)?;
                    self.number(&right)?;
                }
                self.spend(weight(&left) + weight(&right))?;
                Ok(arithmetic(operator).ok_or_else(unsupported)?(&left, &right)?)
            }
            Node::Compare(first, rest) => {
                let (mut left, mut verdict) = (self.value(first)?, boolean(py, true));
                for (operator, right) in rest {
                    if !truth(&verdict)? {
                        break;
                    }
                    let right = self.value(right)?;
                    (verdict, left) = (self.compare(&left, operator, &right)?, right);
                }
                Ok(verdict)
            }
            Node::Boolean { ends_at, operands } => {
                let (last, others) = operands.split_last().ok_or_else(unsupported)?;
                for operand in others {
                    let value = self.value(operand)?;
                    if truth(&value)? == *ends_at {
                        return Ok(value);
                    }
                }
                self.value(last)
            }
            Node::Choice(parts) => {
                let holds = truth(&self.value(&parts[0])?)?;
                self.value(&parts[if holds { 1 } else { 2 }])
            }
            Node::Call(call) => self.call(call),
            Node::Comprehension(it) if it.is_list => {
                let list = PyList::empty(py);
                let _ = self.run(it, &mut |item| Ok(list.append(item).map(ControlFlow::Continue)?))?;
                Ok(list.into_any())
            }
            Node::Comprehension(_) | Node::Other => Err(unsupported()),
        }
    }

    pub fn values(&mut self, nodes: &'a [Node]) -> Result<Vec<Bound<'py, PyAny>>, Failure> {
        nodes.iter().map(|node| self.value(node)).collect()
    }

    fn variable(&self, name: &Name) -> Outcome<'py> {
        let py = self.py;
        if let Some((_, value)) = self.bound.iter().rfind(|(bound, _)| bound.is(name)) {
            return Ok(value.clone());
        }
        // SAFETY: the call returns a borrowed reference to a dict.
        let builtins = unsafe { Bound::from_borrowed_ptr(py, ffi::PyEval_GetBuiltins()) };
        let (locals, globals) = (self.scope.locals.bind(py), self.scope.globals.bind(py));
        for namespace in [locals, globals].into_iter().chain(builtins.cast::<PyDict>()) {
            if let Some(value) = namespace.get_item(name)?
                && !(namespace.is(globals) && self.scope.hides(name.bind(py))?)
            {
                return Ok(value);
            }
        }
        if name.bind(py) == implied::LABELS {
            return Ok(implied::labels(py, self.scope)?);
        }
        let implied = self.implied.and_then(|implied| implied.in_place(name.bind(py)));
        implied.unwrap_or_else(|| {
            let error = PyNameError::new_err(format!("name '{name}' is not defined"));
            error.value(py).setattr(intern!(py, "name"), name)?;
            Err(error.into())
        })
    }

    /// Gives up unless comparing or hashing `value` runs no user code.
    pub fn plain(&mut self, value: &Bound<'py, PyAny>) -> Result<(), Failure> {
        self.survey(value, |survey| survey.is_plain(value))
    }

    /// Gives up unless looking `key` up in `dict` runs no user code.
    pub fn plain_lookup(
        &mut self,
        dict: &Bound<'py, PyDict>,
        key: &Bound<'py, PyAny>,
    ) -> Result<(), Failure> {
        self.plain(key)?;
        self.survey_once(dict, |survey| survey.has_plain_keys(dict))
    }

    fn survey_once(
        &mut self,
        table: &Bound<'py, PyAny>,
        test: impl FnOnce(&mut Survey) -> bool,
    ) -> Result<(), Failure> {
        if !self.tables.contains_key(&address(table)) {
            self.survey(table, test)?;
            self.tables.insert(address(table), table.clone());
        }
        Ok(())
    }

    fn survey(
        &mut self,
        value: &Bound<'py, PyAny>,
        test: impl FnOnce(&mut Survey) -> bool,
    ) -> Result<(), Failure> {
        let mut survey = Survey::new(&mut self.budget);
        let (is_plain, scalars) = (test(&mut survey), survey.scalars);
        self.spend(0)?;
        require(is_plain, value)?;
        Ok(scalars.into_iter().try_for_each(|scalar| self.shield.cover(self.py, scalar))?)
    }

    /// Gives up unless arithmetic on `value` is quick and runs no user code.
    pub fn number(&mut self, value: &Bound<'py, PyAny>) -> Result<(), Failure> {
        match shape(value) {
            Shape::Int => require(value.extract::<i64>().is_ok(), value),
            Shape::Float => Ok(()),
            Shape::Scalar(scalar @ (Scalar::Decimal | Scalar::Time | Scalar::Numpy)) => {
                require(!value.is_instance_of::<PyString>(), value)?;
                Ok(self.shield.cover(self.py, scalar)?)
            }
            _ => require(false, value),
        }
    }

    fn item(&mut self, container: &Bound<'py, PyAny>, key: &Bound<'py, PyAny>) -> Outcome<'py> {
        let py = self.py;
        let is_index = |key: &Bound<'_, PyAny>| key.is_exact_instance_of::<PyInt>();
        if let Ok(dict) = container.cast::<PyDict>() {
            require(inherits::<PyDict>(container, intern!(py, "__getitem__")), container)?;
            self.plain_lookup(dict, key)?;
            // A subclass may have a `__missing__`.
            require(container.is_exact_instance_of::<PyDict>() || dict.contains(key)?, container)?;
        } else if matches!(shape(container), Shape::List | Shape::Text)
            || inherits::<PyTuple>(container, intern!(py, "__getitem__"))
        {
            // A slice here is of integers, unless it came from a variable.
            let is_simple_slice = || {
                let is_bound = |name| key.getattr(name).is_ok_and(|it| it.is_none() || is_index(&it));
                key.is_exact_instance_of::<PySlice>() && ["start", "stop", "step"].into_iter().all(is_bound)
            };
            require(
                !matches!(shape(key), Shape::Foreign | Shape::Scalar(Scalar::Enum)) || is_simple_slice(),
                key,
            )?;
            if let Ok(slice) = key.cast_exact::<PySlice>() {
                let whole = if shape(container) == Shape::Foreign {
                    members::count(container) as usize
                } else {
                    container.len()?
                };
                let part = slice.indices(whole as isize)?.slicelength;
                self.spend(if shape(container) == Shape::Text {
                    weight(container) * part / whole.max(1)
                } else {
                    part
                })?;
            }
        } else {
            require(is_numeric_array(container), container)?;
            require(
                is_index(key)
                    || key.cast_exact::<PyTuple>().is_ok_and(|it| it.iter().all(|it| is_index(&it))),
                key,
            )?;
        }
        Ok(container.get_item(key)?)
    }

    fn compare(
        &mut self,
        left: &Bound<'py, PyAny>,
        operator: &str,
        right: &Bound<'py, PyAny>,
    ) -> Outcome<'py> {
        let ordering = match operator {
            "Is" | "IsNot" => return Ok(boolean(self.py, left.is(right) == (operator == "Is"))),
            "In" | "NotIn" => {
                if let Ok(dict) = right.cast::<PyDict>() {
                    require(inherits::<PyDict>(right, intern!(self.py, "__contains__")), right)?;
                    self.plain_lookup(dict, left)?;
                } else {
                    // Searching a generator would use it up, and a range may be endless.
                    require(shape(right).is_container() || shape(right) == Shape::Text, right)?;
                    self.plain(left)?;
                    match shape(right) {
                        Shape::Set | Shape::FrozenSet => {
                            self.survey_once(right, |survey| survey.is_plain(right))?
                        }
                        _ => self.plain(right)?,
                    }
                }
                return Ok(boolean(self.py, right.contains(left)? == (operator == "In")));
            }
            "Eq" => CompareOp::Eq,
            "NotEq" => CompareOp::Ne,
            "Lt" => CompareOp::Lt,
            "LtE" => CompareOp::Le,
            "Gt" => CompareOp::Gt,
            "GtE" => CompareOp::Ge,
            _ => return Err(unsupported()),
        };
        self.plain(left)?;
        self.plain(right)?;
        Ok(left.rich_compare(right, ordering)?)
    }

    /// Visits what iterating over `node` gives, until `visit` breaks.
    pub fn each(&mut self, node: &'a Node, visit: &mut Visit<'_, 'py>) -> Flow {
        match node {
            Node::Comprehension(it) if !it.is_list => self.run(it, visit),
            _ => {
                for item in self.items(node)? {
                    if visit(item)?.is_break() {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                Ok(ControlFlow::Continue(()))
            }
        }
    }

    /// The items of a container, or of a dict's view.
    fn items(&mut self, node: &'a Node) -> Result<Vec<Bound<'py, PyAny>>, Failure> {
        let py = self.py;
        let source = match node {
            Node::Call(call) if call.arguments.is_empty() && call.keywords.is_empty() => match &call.function
            {
                Node::Attribute(owner, view)
                    if ["keys", "values", "items"].iter().any(|it| view.bind(py) == *it) =>
                {
                    let owner = self.value(owner)?;
                    require(owner.is_exact_instance_of::<PyDict>(), &owner)?;
                    Some(owner.call_method0(view)?)
                }
                _ => None,
            },
            _ => None,
        };
        let source = source.map_or_else(
            || {
                let value = self.value(node)?;
                let is_sequence = inherits::<PyTuple>(&value, intern!(py, "__iter__"))
                    && inherits::<PyTuple>(&value, intern!(py, "__len__"));
                require(shape(&value).is_container() || is_sequence || is_numeric_array(&value), &value)?;
                Ok::<_, Failure>(value)
            },
            Ok,
        )?;
        self.spend(source.len()?)?;
        Ok(source.try_iter()?.collect::<PyResult<_>>()?)
    }

    fn run(&mut self, comprehension: &'a Comprehension, visit: &mut Visit<'_, 'py>) -> Flow {
        let Comprehension { element, target, source, tests, .. } = comprehension;
        let outer = self.bound.len();
        let mut flow = ControlFlow::Continue(());
        'items: for item in self.items(source)? {
            self.bound.truncate(outer);
            self.bind(target, item)?;
            for test in tests {
                if !truth(&self.value(test)?)? {
                    continue 'items;
                }
            }
            flow = visit(self.value(element)?)?;
            if flow.is_break() {
                break;
            }
        }
        self.bound.truncate(outer);
        Ok(flow)
    }

    fn bind(&mut self, target: &'a Node, value: Bound<'py, PyAny>) -> Result<(), Failure> {
        match target {
            Node::Name(name) => self.bound.push((name, value)),
            Node::Collection(_, targets) => {
                let is_sequence = matches!(shape(&value), Shape::Tuple | Shape::List);
                require(is_sequence && value.len()? == targets.len(), &value)?;
                targets
                    .iter()
                    .zip(value.try_iter()?)
                    .try_for_each(|(target, item)| self.bind(target, item?))?;
            }
            _ => return Err(unsupported()),
        }
        Ok(())
    }
}

pub(super) type Flow = Result<ControlFlow<()>, Failure>;
pub(super) type Visit<'a, 'py> = dyn FnMut(Bound<'py, PyAny>) -> Flow + 'a;

pub(super) fn attribute<'py>(owner: &Bound<'py, PyAny>, name: &Bound<'py, PyString>) -> Outcome<'py> {
    let computed = || Failure::NeedsSandbox(format!("code to compute {}.{name}", type_name(owner)));
    Ok(attributes::read(owner, name).ok_or_else(computed)??)
}

pub(super) fn boolean(py: Python<'_>, value: bool) -> Bound<'_, PyAny> {
    PyBool::new(py, value).to_owned().into_any()
}

pub(super) fn truth(value: &Bound<'_, PyAny>) -> Result<bool, Failure> {
    let (py, class) = (value.py(), value.get_type());
    let lacks = |name| class_attribute(&class, name).is_none();
    let has_plain_length = || lacks(intern!(py, "__len__")) || has_builtin_length(value);
    require(shape(value) != Shape::Foreign || (lacks(intern!(py, "__bool__")) && has_plain_length()), value)?;
    Ok(value.is_truthy()?)
}

/// Whether the value has this method from the built-in class `T`.
fn inherits<T: pyo3::PyTypeInfo>(value: &Bound<'_, PyAny>, method: &Bound<'_, PyString>) -> bool {
    let (own, base) =
        (class_attribute(&value.get_type(), method), class_attribute(&T::type_object(value.py()), method));
    own.zip(base).is_some_and(|(own, base)| own.is(base))
}

pub(super) fn has_builtin_length(value: &Bound<'_, PyAny>) -> bool {
    let name = intern!(value.py(), "__len__");
    inherits::<PyDict>(value, name) || inherits::<PyList>(value, name) || inherits::<PyTuple>(value, name)
}

fn is_short_text(value: &Bound<'_, PyAny>) -> bool {
    shape(value) == Shape::Text && value.len().is_ok_and(|len| len < MAX_JOINED_TEXT)
}

type Arithmetic = for<'py> fn(&Bound<'py, PyAny>, &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>>;

/// Powers and shifts are left out, as small operands can give them a huge result.
pub(super) fn arithmetic(operator: &str) -> Option<Arithmetic> {
    Some(match operator {
        "Add" => |left, right| left.add(right),
        "Sub" => |left, right| left.sub(right),
        "Mult" => |left, right| left.mul(right),
        "Div" => |left, right| left.div(right),
        "FloorDiv" => |left, right| left.floor_div(right),
        "Mod" => |left, right| left.rem(right),
        "BitAnd" => |left, right| left.bitand(right),
        "BitOr" => |left, right| left.bitor(right),
        _ => return None,
    })
}
