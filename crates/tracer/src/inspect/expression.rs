//! Expressions. Simple ones over plain data are evaluated in place; the rest need the sandbox.

use pyo3::basic::CompareOp;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyString, PyTuple};

use super::display::{exception, shorten, type_name};
use super::plain::{Shape, has_plain_keys, is_plain, shape, stored_attribute};
use crate::frames::Scope;
use crate::source;

const MAX_NESTING: usize = 32;
const MAX_JOINED_TEXT: usize = 1 << 16;
const TEXT_METHODS: [&str; 4] = ["startswith", "endswith", "lower", "upper"];

pub(crate) enum Failure {
    /// Going on might run user code, change something or take long.
    NeedsSandbox,
    Raised(PyErr),
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Self {
        Self::Raised(error)
    }
}

type Outcome<'py> = Result<Bound<'py, PyAny>, Failure>;

enum Node {
    Constant(Py<PyAny>),
    Name(Py<PyString>),
    Attribute(Box<Node>, String),
    Subscript(Box<Node>, Box<Node>),
    /// A tuple, list or set, and its type's name.
    Collection(String, Vec<Node>),
    /// Operators go by their names in Python's `ast`.
    Unary(String, Box<Node>),
    Binary(Box<Node>, String, Box<Node>),
    Compare(Box<Node>, Vec<(String, Node)>),
    /// `and` ends at the first operand that is false, `or` at the first that is true.
    Boolean {
        ends_at: bool,
        operands: Vec<Node>,
    },
    Call(Box<Node>, Vec<Node>),
    Other,
}

impl Node {
    fn is_simple(&self, py: Python<'_>) -> bool {
        let all = |nodes: &[Self]| nodes.iter().all(|node| node.is_simple(py));
        match self {
            Self::Constant(_) | Self::Name(_) => true,
            Self::Attribute(inner, _) => inner.is_simple(py),
            Self::Unary(operator, inner) => {
                matches!(operator.as_str(), "Not" | "USub") && inner.is_simple(py)
            }
            Self::Subscript(left, right) => left.is_simple(py) && right.is_simple(py),
            Self::Binary(left, operator, right) => {
                arithmetic(operator).is_some() && left.is_simple(py) && right.is_simple(py)
            }
            Self::Collection(_, nodes) | Self::Boolean { operands: nodes, .. } => all(nodes),
            Self::Compare(first, rest) => {
                first.is_simple(py) && rest.iter().all(|(_, node)| node.is_simple(py))
            }
            Self::Call(function, arguments) => {
                all(arguments)
                    && match &**function {
                        Self::Name(name) => is_pure_function(name.bind(py)),
                        Self::Attribute(owner, name) => {
                            (name == "get" || TEXT_METHODS.contains(&name.as_str())) && owner.is_simple(py)
                        }
                        _ => false,
                    }
            }
            Self::Other => false,
        }
    }
}

fn is_pure_function(name: &Bound<'_, PyString>) -> bool {
    name == "len" || name == "abs"
}

pub(crate) struct Expression {
    text: String,
    tree: Result<Node, PyErr>,
}

impl Expression {
    pub fn parse(py: Python<'_>, text: &str) -> Self {
        let text = text.trim().to_owned();
        let tree =
            source::parse(py, &text, "eval").and_then(|tree| convert(&tree.getattr("body")?, MAX_NESTING));
        Self { text, tree }
    }

    pub fn in_place<'py>(&self, py: Python<'py>, scope: &Scope) -> Outcome<'py> {
        InPlace { py, scope }.value(self.tree.as_ref().map_err(|error| error.clone_ref(py))?)
    }

    pub fn is_true_in_place(&self, py: Python<'_>, scope: &Scope) -> Result<bool, Failure> {
        truth(&self.in_place(py, scope)?)
    }

    /// Whether some values would let it be evaluated in place.
    pub fn is_simple(&self, py: Python<'_>) -> PyResult<bool> {
        self.tree.as_ref().map(|tree| tree.is_simple(py)).map_err(|error| error.clone_ref(py))
    }

    /// Runs whatever the expression says. Only for the sandbox.
    pub fn run<'py>(&self, py: Python<'py>, scope: &Scope) -> PyResult<Bound<'py, PyAny>> {
        // One namespace, or a generator expression would not see the locals.
        let names = scope.globals.bind(py).copy()?;
        names.update(scope.locals.bind(py).as_mapping())?;
        py.import("builtins")?.call_method1("eval", (&self.text, names))
    }
}

/// An exception as Python prints it. Only for the sandbox.
pub(crate) fn printed(py: Python<'_>, error: &PyErr) -> String {
    match error.value(py).str().map(|message| shorten(&message.to_string_lossy())) {
        Ok(message) if !message.is_empty() => format!("{}: {message}", type_name(error.value(py))),
        _ => exception(py, error),
    }
}

fn convert(node: &Bound<'_, PyAny>, nesting: usize) -> PyResult<Node> {
    if nesting == 0 {
        return Ok(Node::Other);
    }
    let child = |field: &str| convert(&node.getattr(field)?, nesting - 1).map(Box::new);
    let children = |field: &str| -> PyResult<Vec<Node>> {
        node.getattr(field)?.try_iter()?.map(|item| convert(&item?, nesting - 1)).collect()
    };
    let operator = || node.getattr("op").map(|operator| type_name(&operator));
    Ok(match type_name(node).as_str() {
        "Constant" => Node::Constant(node.getattr("value")?.unbind()),
        "Name" => Node::Name(node.getattr("id")?.cast_into()?.unbind()),
        "Attribute" => Node::Attribute(child("value")?, node.getattr("attr")?.extract()?),
        "Subscript" => Node::Subscript(child("value")?, child("slice")?),
        kind @ ("Tuple" | "List" | "Set") => Node::Collection(kind.to_lowercase(), children("elts")?),
        "UnaryOp" => Node::Unary(operator()?, child("operand")?),
        "BinOp" => Node::Binary(child("left")?, operator()?, child("right")?),
        "BoolOp" => Node::Boolean { ends_at: operator()? == "Or", operands: children("values")? },
        "Compare" => {
            let operators: Vec<Bound<'_, PyAny>> = node.getattr("ops")?.extract()?;
            Node::Compare(
                child("left")?,
                operators.iter().map(type_name).zip(children("comparators")?).collect(),
            )
        }
        "Call" if node.getattr("keywords")?.is_empty()? => Node::Call(child("func")?, children("args")?),
        _ => Node::Other,
    })
}

fn require(safe: bool) -> Result<(), Failure> {
    if safe { Ok(()) } else { Err(Failure::NeedsSandbox) }
}

fn truth(value: &Bound<'_, PyAny>) -> Result<bool, Failure> {
    require(shape(value) != Shape::Foreign)?;
    Ok(value.is_truthy()?)
}

fn is_small_number(value: &Bound<'_, PyAny>) -> bool {
    match shape(value) {
        Shape::Int => value.extract::<i64>().is_ok(),
        other => other == Shape::Float,
    }
}

/// Whether finding `key` in `container`, by index or by hash, runs no user code.
fn is_plain_lookup(container: &Bound<'_, PyAny>, key: &Bound<'_, PyAny>) -> bool {
    match shape(container) {
        Shape::List | Shape::Tuple | Shape::Text => is_plain(key),
        Shape::Dict => is_plain(key) && has_plain_keys(container),
        _ => false,
    }
}

struct InPlace<'a, 'py> {
    py: Python<'py>,
    scope: &'a Scope,
}

impl<'py> InPlace<'_, 'py> {
    fn value(&self, node: &Node) -> Outcome<'py> {
        match node {
            Node::Constant(value) => Ok(value.bind(self.py).clone()),
            Node::Name(name) => self.variable(name)?.ok_or(Failure::NeedsSandbox),
            Node::Attribute(owner, name) => {
                stored_attribute(&self.value(owner)?, name).ok_or(Failure::NeedsSandbox)
            }
            Node::Subscript(container, key) => {
                let (container, key) = (self.value(container)?, self.value(key)?);
                require(is_plain_lookup(&container, &key))?;
                Ok(container.get_item(key)?)
            }
            Node::Collection(kind, items) => {
                Ok(self.py.import("builtins")?.call_method1(kind.as_str(), (self.plain_values(items)?,))?)
            }
            Node::Unary(operator, operand) => self.unary(operator, &self.value(operand)?),
            Node::Binary(left, operator, right) => binary(&self.value(left)?, operator, &self.value(right)?),
            Node::Compare(first, rest) => {
                let mut left = self.value(first)?;
                for (operator, right) in rest {
                    let right = self.value(right)?;
                    if !compare(&left, operator, &right)? {
                        return Ok(self.boolean(false));
                    }
                    left = right;
                }
                Ok(self.boolean(true))
            }
            Node::Boolean { ends_at, operands } => {
                let (last, others) = operands.split_last().ok_or(Failure::NeedsSandbox)?;
                for operand in others {
                    let value = self.value(operand)?;
                    if truth(&value)? == *ends_at {
                        return Ok(value);
                    }
                }
                self.value(last)
            }
            Node::Call(function, arguments) => self.call(function, arguments),
            Node::Other => Err(Failure::NeedsSandbox),
        }
    }

    fn boolean(&self, value: bool) -> Bound<'py, PyAny> {
        PyBool::new(self.py, value).to_owned().into_any()
    }

    fn variable(&self, name: &Py<PyString>) -> PyResult<Option<Bound<'py, PyAny>>> {
        match self.scope.locals.bind(self.py).get_item(name)? {
            None => self.scope.globals.bind(self.py).get_item(name),
            found => Ok(found),
        }
    }

    fn plain_values(&self, nodes: &[Node]) -> Result<Bound<'py, PyTuple>, Failure> {
        let values = nodes.iter().map(|node| self.value(node)).collect::<Result<Vec<_>, _>>()?;
        require(values.iter().all(is_plain))?;
        Ok(PyTuple::new(self.py, values)?)
    }

    fn unary(&self, operator: &str, operand: &Bound<'py, PyAny>) -> Outcome<'py> {
        match operator {
            "Not" => Ok(self.boolean(!truth(operand)?)),
            "USub" if is_small_number(operand) => Ok(operand.neg()?),
            _ => Err(Failure::NeedsSandbox),
        }
    }

    fn call(&self, function: &Node, arguments: &[Node]) -> Outcome<'py> {
        match (function, arguments) {
            (Node::Name(name), [argument]) if self.variable(name)?.is_none() => {
                let name = name.bind(self.py);
                require(is_pure_function(name))?;
                let argument = self.value(argument)?;
                require(shape(&argument) != Shape::Foreign)?;
                Ok(self.py.import("builtins")?.call_method1(name, (argument,))?)
            }
            (Node::Attribute(owner, method), _) => {
                let owner = self.value(owner)?;
                require(match method.as_str() {
                    "get" => owner.is_exact_instance_of::<PyDict>() && has_plain_keys(&owner),
                    other => TEXT_METHODS.contains(&other) && shape(&owner) == Shape::Text,
                })?;
                Ok(owner.call_method1(method.as_str(), self.plain_values(arguments)?)?)
            }
            _ => Err(Failure::NeedsSandbox),
        }
    }
}

fn binary<'py>(left: &Bound<'py, PyAny>, operator: &str, right: &Bound<'py, PyAny>) -> Outcome<'py> {
    let is_short_text = |value: &Bound<'_, PyAny>| {
        shape(value) == Shape::Text && value.len().is_ok_and(|len| len < MAX_JOINED_TEXT)
    };
    let joins_text = operator == "Add" && is_short_text(left) && is_short_text(right);
    require(joins_text || (is_small_number(left) && is_small_number(right)))?;
    Ok(arithmetic(operator).ok_or(Failure::NeedsSandbox)?(left, right)?)
}

type Arithmetic = for<'py> fn(&Bound<'py, PyAny>, &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>>;

/// Powers and shifts are left out, as small operands can give them a huge result.
fn arithmetic(operator: &str) -> Option<Arithmetic> {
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

fn compare(left: &Bound<'_, PyAny>, operator: &str, right: &Bound<'_, PyAny>) -> Result<bool, Failure> {
    let ordering = match operator {
        "Is" | "IsNot" => return Ok(left.is(right) == (operator == "Is")),
        "In" | "NotIn" => {
            require(match shape(right) {
                Shape::Dict => is_plain_lookup(right, left),
                // Searching a generator would use it up, and a range may be endless.
                Shape::Atom => false,
                _ => is_plain(left) && is_plain(right),
            })?;
            return Ok(right.contains(left)? == (operator == "In"));
        }
        "Eq" => CompareOp::Eq,
        "NotEq" => CompareOp::Ne,
        "Lt" => CompareOp::Lt,
        "LtE" => CompareOp::Le,
        "Gt" => CompareOp::Gt,
        "GtE" => CompareOp::Ge,
        _ => return Err(Failure::NeedsSandbox),
    };
    require(is_plain(left) && is_plain(right))?;
    Ok(left.rich_compare(right, ordering)?.is_truthy()?)
}
