//! The keywords of `remote(...)` and `.options(...)`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::actors::{GPU, Resources, custom_resources, thousandths};
use hopstep_protocol::limits::MAX_RETURNS;
use hopstep_protocol::tapes::Taping;
use hopstep_protocol::{Affinity, Options};
use pyo3::exceptions::{PyBaseException, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyList, PyString, PyTuple, PyType};

use crate::pickling;

const NAMES: &str = "max_retries, retry_exceptions, num_returns, name, num_cpus, num_gpus, resources, \
                     memory, max_calls, shares_process, runtime_env, scheduling_strategy, node, labels, record, \
                     timeout and deadline";
const MAX_CPUS: f64 = 4096.0;
const MAX_MEMORY: f64 = (1_u64 << 50) as f64;
const MAX_NAME_BYTES: usize = 1024;
/// Any longer timeout, infinity too, means none. It keeps sums of times far from overflow.
const FOREVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// `base`, changed by `keywords`. `None` gives an option its default.
pub fn parse(base: &Options, keywords: Option<&Bound<'_, PyDict>>) -> PyResult<Options> {
    let mut options = base.clone();
    let default = Options::default();
    for (key, value) in keywords.into_iter().flatten() {
        let name = key.cast::<PyString>()?.to_str()?;
        let given = (!value.is_none()).then_some(Given { name, value: &value });
        match name {
            "max_retries" => options.max_retries = given.map_or(Ok(default.max_retries), Given::retries)?,
            "retry_exceptions" => options.retry_exceptions = given.map_or(Ok(None), Given::exceptions)?,
            "num_returns" => options.returns = given.map_or(Ok(default.returns), Given::returns)?,
            "num_cpus" => options.milli_cpus = given.map_or(Ok(default.milli_cpus), Given::milli_cpus)?,
            "scheduling_strategy" if value.hasattr("node_id")? => {
                let node = Given { name: "node_id", value: &value.getattr("node_id")? }.text()?;
                let is_soft = value.getattr("soft")?.is_truthy()?;
                let is_unknown = is_soft && !crate::waits::nodes(value.py())?.iter().any(|it| **it == *node);
                let affinity = if is_soft { Affinity::Soft } else { Affinity::Hard };
                options.node = (!is_unknown).then_some(node);
                options.change_process(|process| process.affinity = (!is_unknown).then_some(affinity));
            }
            "scheduling_strategy" => {
                options.spread = given.map_or(Ok(false), Given::spreads)?;
                // One strategy replaces another.
                if options.process().affinity.is_some() {
                    set_node(&mut options, None);
                }
            }
            "node" => set_node(&mut options, given.map(Given::text).transpose()?),
            "name" => options.name = given.map(Given::text).transpose()?,
            "timeout" => options.timeout = given.map_or(Ok(None), Given::timeout)?,
            "deadline" => options.deadline = given.map_or(Ok(None), Given::timeout)?,
            "labels" => options
                .set_labels(given.map(|it| crate::labels::parse(it.value)).transpose()?.unwrap_or_default()),
            "record" => options.tenant.taping = given.map_or(Ok(Taping::Unasked), Given::taping)?,
            "shares_process" => {
                let shared = given.map_or(Ok(false), |it| it.checked("True or False", |_| true))?;
                options.change_process(|process| process.shared = shared);
            }
            "memory" => {
                let memory = given.map_or(Ok(0), Given::bytes)?;
                options.change_process(|process| process.memory = memory);
            }
            "max_calls" => {
                let calls = given.map_or(Ok(0), Given::calls)?;
                options.change_process(|process| process.max_calls = calls);
            }
            "runtime_env" => {
                let env = given.map_or(Ok(BTreeMap::new()), Given::env_vars)?;
                options.change_process(|process| process.env = env);
            }
            // A hint of Ray's, which changes no result.
            "enable_task_events" => {}
            "num_gpus" => {
                let gpus = given.map_or(Ok(0), Given::milli_gpus)?;
                options.change_process(|process| {
                    process.resources.remove(GPU);
                    process.resources.extend((gpus > 0).then(|| (GPU.into(), gpus)));
                });
            }
            "resources" => {
                let custom = resources(&value)?;
                options.change_process(|process| {
                    process.resources.retain(|name, _| name == GPU);
                    process.resources.extend(custom);
                });
            }
            _ => return Err(PyValueError::new_err(format!("unknown option {name:?}: there are {NAMES}"))),
        }
    }
    // Only a process's end frees a GPU's memory.
    let is_given = |name| keywords.is_some_and(|it| it.contains(name).unwrap_or(false));
    if options.process().resources.contains_key(GPU) && is_given("num_gpus") && !is_given("max_calls") {
        options.change_process(|process| process.max_calls = process.max_calls.max(1));
    }
    Ok(options)
}

fn set_node(options: &mut Options, node: Option<Box<str>>) {
    options.node = node;
    if options.process().affinity.is_some() {
        options.change_process(|process| process.affinity = None);
    }
}

pub fn resources(value: &Bound<'_, PyAny>) -> PyResult<Resources> {
    let amounts: Option<_> =
        Given { name: "resources", value }.checked("a dict of names and amounts", |_| true)?;
    custom_resources(amounts.unwrap_or_default()).map_err(PyValueError::new_err)
}

/// The `timeout=` of a wait.
pub fn seconds(timeout: Option<f64>) -> PyResult<Option<Duration>> {
    match timeout {
        Some(seconds) if seconds.is_nan() || seconds < 0.0 => {
            Err(PyValueError::new_err(format!("timeout must be None or at least 0, not {seconds}")))
        }
        Some(seconds) => Ok(Duration::try_from_secs_f64(seconds).ok().filter(|time| *time < FOREVER)),
        None => Ok(None),
    }
}

struct Given<'a, 'py> {
    name: &'a str,
    value: &'a Bound<'py, PyAny>,
}

impl<'py> Given<'_, 'py> {
    fn complaint(&self, expected: &str) -> String {
        format!("{} must be {expected}, not {:?}", self.name, self.value)
    }

    fn checked<T: FromPyObjectOwned<'py>>(&self, expected: &str, fits: impl Fn(&T) -> bool) -> PyResult<T> {
        match self.value.extract::<T>() {
            Ok(value) if fits(&value) => Ok(value),
            Ok(_) => Err(PyValueError::new_err(self.complaint(expected))),
            Err(_) => Err(PyTypeError::new_err(self.complaint(expected))),
        }
    }

    fn retries(self) -> PyResult<u32> {
        let count: i64 = self.checked("a whole number, or -1 for no limit", |count| *count >= -1)?;
        Ok(count.try_into().unwrap_or(u32::MAX))
    }

    fn returns(self) -> PyResult<u32> {
        let allowed = 0..=i64::from(MAX_RETURNS);
        let expected = format!("a whole number from 0 to {MAX_RETURNS}");
        self.checked::<i64>(&expected, |count| allowed.contains(count)).map(|count| count as u32)
    }

    fn milli_cpus(self) -> PyResult<u32> {
        let cpus: f64 = self.checked("a number from 0 to 4096", |cpus| (0.0..=MAX_CPUS).contains(cpus))?;
        Ok(thousandths(cpus) as u32)
    }

    fn milli_gpus(self) -> PyResult<u64> {
        let fits = |gpus: &f64| (0.0..=MAX_CPUS).contains(gpus) && (*gpus < 1.0 || gpus.fract() == 0.0);
        self.checked("a fraction of one, or a whole number up to 4096", fits).map(thousandths)
    }

    fn bytes(self) -> PyResult<u64> {
        let fits = |bytes: &f64| (0.0..=MAX_MEMORY).contains(bytes);
        self.checked("a number of bytes from 0 to 2**50", fits).map(|bytes| bytes.ceil() as u64)
    }

    fn calls(self) -> PyResult<u32> {
        let count: i64 = self.checked("a whole number, or 0 for no limit", |count| *count >= 0)?;
        Ok(count.try_into().unwrap_or(0))
    }

    fn env_vars(self) -> PyResult<BTreeMap<String, String>> {
        let fits = |env: &BTreeMap<String, BTreeMap<String, String>>| {
            env.iter().all(|(key, variables)| key == "env_vars" && variables.iter().all(is_sound_variable))
        };
        let env = self.checked("{\"env_vars\": {name: value}}, with strings for both", fits)?;
        Ok(env.into_values().next().unwrap_or_default())
    }

    fn taping(self) -> PyResult<Taping> {
        match self.checked("True or False", |_| true)? {
            true => crate::recording::check_build().map(|()| Taping::On),
            false => Ok(Taping::Off),
        }
    }

    fn spreads(self) -> PyResult<bool> {
        let known = |name: &String| name == "SPREAD" || name == "DEFAULT";
        Ok(self.checked("\"DEFAULT\" or \"SPREAD\"", known)? == "SPREAD")
    }

    fn text(self) -> PyResult<Box<str>> {
        let fits = |text: &String| text.len() <= MAX_NAME_BYTES;
        self.checked("a string of at most 1024 bytes", fits).map(String::into_boxed_str)
    }

    fn timeout(self) -> PyResult<Option<Duration>> {
        seconds(Some(self.checked("a number of seconds above 0", |seconds: &f64| *seconds > 0.0)?))
    }

    /// No bytes for any exception, or else a pickled tuple of types.
    fn exceptions(self) -> PyResult<Option<Bytes>> {
        if let Ok(flag) = self.value.cast::<PyBool>() {
            return Ok(flag.is_true().then(Bytes::new));
        }
        let is_exception = |item: &Bound<'_, PyAny>| {
            item.cast::<PyType>()
                .is_ok_and(|class| class.is_subclass_of::<PyBaseException>().unwrap_or(false))
        };
        let listed = self.value.is_instance_of::<PyList>() || self.value.is_instance_of::<PyTuple>();
        let types = listed.then(|| self.value.extract::<Vec<Bound<'py, PyAny>>>()).transpose()?;
        let Some(types) = types.filter(|types| types.iter().all(is_exception)) else {
            return Err(PyTypeError::new_err(self.complaint("True, False or a list of exception types")));
        };
        let types = PyTuple::new(self.value.py(), types)?;
        Ok(Some(pickling::dump(&types, || self.name.to_owned())?.bytes))
    }
}

pub fn is_sound_variable((name, value): (&String, &String)) -> bool {
    !name.is_empty() && !name.contains(['=', '\0']) && !value.contains('\0')
}
