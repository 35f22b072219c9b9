//! For the fuzz target: an expression that is evaluated in place means what it does to Python, and runs no user code.

use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::frames::Scope;
use crate::inspect::display::brief;
use crate::inspect::expression::{Expression, Failure};

const WORDS: &str = "n big real text data items pair table kinds span gen spy spied leg 0 1 2.0 'km' b'a' None True \
    + - * / // % & | ** == != < <= > >= in not is and or ( ) ( ) [ ] { } , . : len abs get lower startswith km \
    price day small level isinstance max sum any sorted round int str for if else x Decimal Level year value items";

const SETUP: &std::ffi::CStr = cr#"
import dataclasses, datetime, enum
from decimal import Decimal
Level = enum.Enum("Level", "LOW HIGH")
price, day, small, level = Decimal("2.5"), datetime.date(2026, 1, 2), datetime.timedelta(1), Level.LOW
calls = []
def method(name):
    return lambda *_: calls.append(name) or 1
names = "eq ne lt gt le ge hash bool len abs neg add radd index contains getitem iter getattr call repr".split()
spy = type("Spy", (), {f"__{name}__": method(name) for name in names} | {"km": property(method("km"))})()
leg = dataclasses.make_dataclass("Leg", ["km"])(12)
n, big, real, text, data, span, gen = 7, 10**30, -2.5, "km", b"ab", range(3), (calls.append(i) for i in range(9))
items, pair, table, kinds, spied = [1, [2]], (0, 1.5), {"km": 12, 1: [spy]}, {1}, {spy: 1}
"#;

pub fn expression(bytes: &[u8]) {
    static NAMES: std::sync::OnceLock<Py<PyDict>> = std::sync::OnceLock::new();
    let words: Vec<_> = WORDS.split_whitespace().collect();
    let text = bytes.iter().map(|byte| words[usize::from(*byte) % words.len()]).collect::<Vec<_>>().join(" ");
    Python::initialize();
    Python::attach(|py| {
        let names = NAMES.get_or_init(|| {
            let names = PyDict::new(py);
            py.run(SETUP, Some(&names), None).unwrap();
            names.unbind()
        });
        let calls = names.bind(py).as_any().get_item("calls").unwrap();
        calls.call_method0("clear").unwrap();
        let scope = Scope::new(PyDict::new(py), names.bind(py).clone());
        let expression = Expression::parse(py, &text);
        let kind = |error: PyErr| error.get_type(py).to_string();
        let ours = match expression.in_place(py, &scope) {
            Ok(value) => Some(Ok(brief(&value))),
            Err(Failure::Raised(error)) => Some(Err(kind(error))),
            Err(Failure::NeedsSandbox(_)) => None,
        };
        assert!(calls.is_empty().unwrap(), "{text} ran user code");
        // Whether two equal constants are one object is the compiler's choice.
        if let Some(ours) = ours.filter(|_| !text.contains(" is ")) {
            assert_eq!(ours, expression.run(py, &scope).map(|value| brief(&value)).map_err(kind), "{text}");
        }
    });
}
