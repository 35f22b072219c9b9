//! The environment variables that the client's program has set, and that its tasks' code names.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::LazyLock;

use pyo3::prelude::*;

use super::part::{Kind, Part};
use super::reach::Reached;
use crate::imported;

/// What the process was started with belongs to its machine.
static INHERITED: LazyLock<BTreeMap<OsString, OsString>> = LazyLock::new(|| std::env::vars_os().collect());

pub fn record_environment() {
    LazyLock::force(&INHERITED);
}

fn is_read(reached: &Reached<'_>) -> bool {
    reached.mentions("environ") || reached.mentions("getenv")
}

/// `None` is for one that the program has removed.
pub fn changes(reached: &Reached<'_>) -> BTreeMap<OsString, Option<OsString>> {
    let names = std::env::vars_os().map(|(name, _)| name).chain(INHERITED.keys().cloned());
    let named = names.filter(|name| is_read(reached) && name.to_str().is_some_and(|it| reached.mentions(it)));
    let values = named.map(|name| (std::env::var_os(&name), name));
    values.filter(|(now, name)| now.as_ref() != INHERITED.get(name)).map(|(now, name)| (name, now)).collect()
}

pub fn copy(py: Python<'_>, reached: &Reached<'_>) -> PyResult<Option<Part>> {
    let store = imported!(py, "os", "environ")?.getattr_opt("_data")?.filter(|_| is_read(reached));
    store.map(|store| Part::container(&store, Kind::Items)).transpose()
}
