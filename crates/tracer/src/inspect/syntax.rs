//! The part of Python's syntax that can be evaluated in place, converted from Python's own tree.

use pyo3::prelude::*;
use pyo3::types::PyString;

use super::calls::{is_pure_function, is_pure_method};
use super::display::type_name;
use super::in_place::arithmetic;

const MAX_NESTING: usize = 32;

pub(super) type Name = Py<PyString>;

pub(super) enum Node {
    Constant(Py<PyAny>),
    Name(Name),
    Attribute(Box<Node>, Name),
    Subscript(Box<Node>, Box<Node>),
    /// Its start, stop and step.
    Slice(Vec<Node>),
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
    /// The test, then the value if it holds, then the value if not.
    Choice(Box<[Node; 3]>),
    Call(Box<Call>),
    Comprehension(Box<Comprehension>),
    Other,
}

pub(super) struct Call {
    pub function: Node,
    pub arguments: Vec<Node>,
    pub keywords: Vec<(Name, Node)>,
}

/// A list comprehension or a generator expression, with one `for`.
pub(super) struct Comprehension {
    pub is_list: bool,
    pub element: Node,
    pub target: Node,
    pub source: Node,
    pub tests: Vec<Node>,
}

impl Node {
    pub fn of(tree: &Bound<'_, PyAny>) -> PyResult<Self> {
        convert(tree, MAX_NESTING)
    }

    /// Whether some values would let it be evaluated in place.
    pub fn is_simple(&self) -> bool {
        let all = |nodes: &[Self]| nodes.iter().all(Self::is_simple);
        match self {
            Self::Constant(_) | Self::Name(_) => true,
            Self::Attribute(inner, _) => inner.is_simple(),
            Self::Unary(operator, inner) => matches!(operator.as_str(), "Not" | "USub") && inner.is_simple(),
            Self::Subscript(left, right) => left.is_simple() && right.is_simple(),
            Self::Binary(left, operator, right) => {
                arithmetic(operator).is_some() && left.is_simple() && right.is_simple()
            }
            Self::Slice(nodes) | Self::Collection(_, nodes) | Self::Boolean { operands: nodes, .. } => {
                all(nodes)
            }
            Self::Choice(nodes) => all(&nodes[..]),
            Self::Compare(first, rest) => first.is_simple() && rest.iter().all(|(_, node)| node.is_simple()),
            Self::Call(call) => {
                let is_pure = match &call.function {
                    Self::Name(name) => is_pure_function(&name.to_string()),
                    Self::Attribute(owner, name) => {
                        let name = name.to_string();
                        (is_pure_function(&name) || is_pure_method(&name)) && owner.is_simple()
                    }
                    _ => false,
                };
                is_pure && all(&call.arguments) && call.keywords.iter().all(|(_, node)| node.is_simple())
            }
            Self::Comprehension(it) => it.element.is_simple() && it.source.is_simple() && all(&it.tests),
            Self::Other => false,
        }
    }
}

fn convert(node: &Bound<'_, PyAny>, nesting: usize) -> PyResult<Node> {
    if nesting == 0 {
        return Ok(Node::Other);
    } else if node.is_none() {
        return Ok(Node::Constant(node.clone().unbind()));
    }
    let one = |parent: &Bound<'_, PyAny>, field: &str| convert(&parent.getattr(field)?, nesting - 1);
    let many = |parent: &Bound<'_, PyAny>, field: &str| -> PyResult<Vec<Node>> {
        parent.getattr(field)?.try_iter()?.map(|item| convert(&item?, nesting - 1)).collect()
    };
    let child = |field: &str| one(node, field).map(Box::new);
    let name = |field: &str| -> PyResult<Name> { Ok(node.getattr(field)?.cast_into()?.unbind()) };
    let operator = || node.getattr("op").map(|operator| type_name(&operator));
    Ok(match type_name(node).as_str() {
        "Constant" => Node::Constant(node.getattr("value")?.unbind()),
        "Name" => Node::Name(name("id")?),
        "Attribute" => Node::Attribute(child("value")?, name("attr")?),
        "Subscript" => Node::Subscript(child("value")?, child("slice")?),
        "Slice" => Node::Slice(vec![one(node, "lower")?, one(node, "upper")?, one(node, "step")?]),
        kind @ ("Tuple" | "List" | "Set") => Node::Collection(kind.to_lowercase(), many(node, "elts")?),
        "UnaryOp" => Node::Unary(operator()?, child("operand")?),
        "BinOp" => Node::Binary(child("left")?, operator()?, child("right")?),
        "BoolOp" => Node::Boolean { ends_at: operator()? == "Or", operands: many(node, "values")? },
        "IfExp" => Node::Choice(Box::new([one(node, "test")?, one(node, "body")?, one(node, "orelse")?])),
        "Compare" => {
            let operators: Vec<Bound<'_, PyAny>> = node.getattr("ops")?.extract()?;
            let operands = many(node, "comparators")?;
            Node::Compare(child("left")?, operators.iter().map(type_name).zip(operands).collect())
        }
        "Call" => {
            let mut keywords = Vec::new();
            for keyword in node.getattr("keywords")?.try_iter()? {
                let keyword = keyword?;
                let Ok(name) = keyword.getattr("arg")?.cast_into() else { return Ok(Node::Other) };
                keywords.push((name.unbind(), one(&keyword, "value")?));
            }
            Node::Call(Box::new(Call {
                function: one(node, "func")?,
                arguments: many(node, "args")?,
                keywords,
            }))
        }
        kind @ ("ListComp" | "GeneratorExp") => {
            let clauses: Vec<Bound<'_, PyAny>> = node.getattr("generators")?.extract()?;
            match &clauses[..] {
                [clause] if !clause.getattr("is_async")?.is_truthy()? => {
                    Node::Comprehension(Box::new(Comprehension {
                        is_list: kind == "ListComp",
                        element: one(node, "elt")?,
                        target: one(clause, "target")?,
                        source: one(clause, "iter")?,
                        tests: many(clause, "ifs")?,
                    }))
                }
                _ => Node::Other,
            }
        }
        _ => Node::Other,
    })
}
