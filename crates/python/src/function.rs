//! `@remote` and what it returns.

use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use hopstep_discreet::Uncollected;
use hopstep_protocol::stored::Stored;
use hopstep_protocol::{Options, wire};
use parking_lot::Mutex;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyBytes, PyDict, PyTuple, PyType};
use pyo3::{IntoPyObjectExt, PyTraverseError, PyVisit, intern};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::group::{self, Shipped};
use crate::link::Link;
use crate::{bundle, imported, launch, options, state};

/// The most ways of passing arguments that are remembered to fit a function's signature.
const REMEMBERED_SHAPES: usize = 256;

/// A function that runs as a task when called with `.remote(...)`.
#[pyclass(frozen, dict, weakref, module = "hopstep")]
pub struct RemoteFunction {
    name: String,
    options: Options,
    /// Unset only while unpickling, as the function may refer back to this object.
    function: OnceLock<Py<PyAny>>,
    shipped: Mutex<Option<Shipped>>,
    good_shapes: Mutex<FxHashSet<u64>>,
}

/// PyO3 gives up Python's lock halfway through a process's first object with a dict, when the collector can already
/// see it. So that object is one with nothing to visit (journal 1301).
pub fn make_first_object_with_a_dict(py: Python<'_>) -> PyResult<()> {
    #[pyclass(frozen, dict, module = "hopstep._core")]
    struct Empty;
    Bound::new(py, Empty).map(drop)
}

impl RemoteFunction {
    fn blank(py: Python<'_>, name: String, options: Options) -> PyResult<Bound<'_, Self>> {
        // Python 3.11 allocates its dict while the object is tracked and still all zeros.
        let _uncollected = Uncollected::now(py);
        let blank = Self {
            name,
            options,
            function: OnceLock::new(),
            shipped: Mutex::default(),
            good_shapes: Mutex::default(),
        };
        Bound::new(py, blank)
    }

    pub fn wrap<'py>(function: &Bound<'py, PyAny>, options: Options) -> PyResult<Bound<'py, Self>> {
        let py = function.py();
        if !function.is_callable() || function.is_instance_of::<Self>() {
            return Err(PyTypeError::new_err(format!(
                "@remote takes a plain function, or options as keywords, not {function:?}"
            )));
        }
        let name = crate::decorated::known_as(function).getattr_opt(intern!(py, "__name__"))?;
        let name = name.map_or_else(|| function.get_type().name(), |name| name.str())?;
        let remote = Self::blank(py, name.to_string(), options)?;
        Self::__setstate__(&remote, (function.clone(),))?;
        bundle::notice_definition(function)?;
        Ok(remote)
    }

    /// One that is never launched, and only checks and names the arguments of an actor's method.
    pub fn stand_in<'py>(function: &Bound<'py, PyAny>, name: &str) -> PyResult<Bound<'py, Self>> {
        Self::blank(function.py(), name.into(), Options::default())
            .inspect(|it| _ = it.get().function.set(function.clone().unbind()))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn function<'py>(&self, py: Python<'py>) -> PyResult<&Bound<'py, PyAny>> {
        let function = self.function.get().map(|function| function.bind(py));
        function.ok_or_else(|| PyValueError::new_err(format!("{} is still being unpickled", self.name)))
    }

    pub fn set_shipped(&self, shipped: Shipped) {
        let earlier = self.shipped.lock().replace(shipped);
        drop(earlier);
    }

    /// The function's group. It is pickled again only once something that it holds by value has changed.
    pub fn ship(slf: &Bound<'_, Self>, link: &Arc<Link>) -> PyResult<Shipped> {
        let known = slf.get().shipped.lock().clone();
        match known {
            Some(shipped) if shipped.is_current(slf.py(), link) => Ok(shipped),
            earlier => Shipped::new(link, slf, earlier).inspect(|it| slf.get().set_shipped(it.clone())),
        }
    }

    /// The same group, with the state that comes with it.
    pub fn ship_with(&self, shipped: Shipped, state: Option<Arc<state::stored::State>>) -> Shipped {
        shipped.with_state(state).inspect(|it| self.set_shipped(it.clone())).unwrap_or(shipped)
    }

    /// Raises what calling the function with these arguments would, if they do not fit its signature.
    pub fn check_signature(
        &self,
        args: &Bound<'_, PyTuple>,
        kwargs: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<()> {
        let mut shape = args.len() as u64;
        for (key, _) in kwargs.into_iter().flatten() {
            shape = FxBuildHasher.hash_one((shape, key.hash()?));
        }
        if self.good_shapes.lock().contains(&shape) {
            return Ok(());
        }
        self.bind_arguments(args, kwargs)?;
        let mut good_shapes = self.good_shapes.lock();
        if good_shapes.len() < REMEMBERED_SHAPES {
            good_shapes.insert(shape);
        }
        Ok(())
    }

    fn bind_arguments(&self, args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<()> {
        let py = args.py();
        let outermost = [("follow_wrapped", false)].into_py_dict(py)?;
        outermost.update(imported!(py, "hopstep._pickles._annotations", "UNEVALUATED")?.cast()?)?;
        let signature = match imported!(py, "inspect", "signature")?
            .call((self.function(py)?,), Some(&outermost))
        {
            // Some built-in functions have none.
            Err(error)
                if error.is_instance_of::<PyTypeError>(py) || error.is_instance_of::<PyValueError>(py) =>
            {
                return Ok(());
            }
            signature => signature?,
        };
        match signature.call_method("bind", args, kwargs) {
            Err(error) if error.is_instance_of::<PyTypeError>(py) => {
                Err(PyTypeError::new_err(format!("{}(): {}", self.name, error.value(py))))
            }
            bound => bound.map(drop),
        }
    }
}

#[pymethods]
impl RemoteFunction {
    /// Launches the function as a task, and returns at once with a ref to its result.
    #[pyo3(signature = (*args, **kwargs))]
    fn remote(
        slf: &Bound<'_, Self>,
        args: &Bound<'_, PyTuple>,
        kwargs: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Py<PyAny>> {
        launch::launch(slf, &slf.get().options, args, kwargs)
    }

    /// The same function with other options.
    #[pyo3(signature = (**options))]
    fn options(slf: &Bound<'_, Self>, options: Option<&Bound<'_, PyDict>>) -> PyResult<WithOptions> {
        Ok(WithOptions {
            function: slf.clone().unbind(),
            options: options::parse(&slf.get().options, options)?,
        })
    }

    #[pyo3(signature = (*_args, **_kwargs))]
    fn __call__(&self, _args: &Bound<'_, PyTuple>, _kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<()> {
        let name = &self.name;
        Err(PyTypeError::new_err(format!(
            "remote functions cannot be called directly: instead of {name}(...), use {name}.remote(...)"
        )))
    }

    fn __repr__(&self) -> String {
        format!("<remote function {}>", self.name)
    }

    fn __reduce__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        if let Some((_, name)) = state::importable_as(slf) {
            state::note_pickled(slf)?;
            return name.into_bound_py_any(slf.py());
        }
        group::meet(slf);
        let (py, this) = (slf.py(), slf.get());
        let restore = imported!(py, "hopstep._core", "_function")?;
        Ok((restore, (&this.name, encode(py, &this.options)), (this.function(py)?,))
            .into_pyobject(py)?
            .into_any())
    }

    fn __setstate__<'py>(slf: &Bound<'py, Self>, state: (Bound<'py, PyAny>,)) -> PyResult<()> {
        slf.get().function.get_or_init(|| state.0.clone().unbind());
        if !state.0.is_instance_of::<PyType>() {
            imported!(slf.py(), "functools", "update_wrapper")?.call1((slf, state.0))?;
        }
        slf.setattr(intern!(slf.py(), "__name__"), &slf.get().name)
    }

    #[classmethod]
    fn __class_getitem__<'py>(class: &Bound<'py, PyType>, item: Bound<'py, PyAny>) -> PyResult<Py<PyAny>> {
        Ok(imported!(class.py(), "types", "GenericAlias")?.call1((class, item))?.unbind())
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        if let Some(shipped) = self.shipped.try_lock() {
            shipped.iter().flat_map(Shipped::references).try_for_each(|held| visit.call(held))?;
        }
        visit.call(self.function.get())
    }

    fn __clear__(&self) {
        let shipped = self.shipped.lock().take();
        drop(shipped);
    }
}

/// A remote function with some of its options changed.
#[pyclass(frozen, module = "hopstep")]
pub struct WithOptions {
    pub function: Py<RemoteFunction>,
    pub options: Options,
}

impl WithOptions {
    /// What `submit` makes of its first argument.
    pub fn of(target: &Bound<'_, PyAny>) -> PyResult<Self> {
        if let Ok(bound) = target.cast::<Self>() {
            return bound.get().options(target.py(), None);
        }
        match target.cast::<RemoteFunction>() {
            Ok(function) => RemoteFunction::options(function, None),
            Err(_) if target.is_instance_of::<PyType>() => {
                Err(PyTypeError::new_err(format!("a job runs a function, and {target} is a class")))
            }
            Err(_) => RemoteFunction::options(&RemoteFunction::wrap(target, Options::default())?, None),
        }
    }
}

#[pymethods]
impl WithOptions {
    #[pyo3(signature = (*args, **kwargs))]
    fn remote(&self, args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<Py<PyAny>> {
        launch::launch(self.function.bind(args.py()), &self.options, args, kwargs)
    }

    #[pyo3(signature = (**options))]
    fn options(&self, py: Python<'_>, options: Option<&Bound<'_, PyDict>>) -> PyResult<Self> {
        Ok(Self { function: self.function.clone_ref(py), options: options::parse(&self.options, options)? })
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        let restore = imported!(py, "hopstep._core", "_with_options")?;
        (restore, (&self.function, encode(py, &self.options))).into_pyobject(py)
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.function)
    }
}

/// What `remote(...)` returns when it is given only options.
#[pyclass(frozen, module = "hopstep")]
struct Decorator(Py<PyDict>);

#[pymethods]
impl Decorator {
    fn __call__<'py>(&self, function: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        remote(function.py(), Some(function), Some(self.0.bind(function.py())))
    }
}

/// Makes a function or a class remote: `@remote`, or `@remote(max_retries=3, timeout=2.0, ...)`.
#[pyfunction]
#[pyo3(signature = (function=None, /, **options))]
pub fn remote<'py>(
    py: Python<'py>,
    function: Option<&Bound<'py, PyAny>>,
    options: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    const ACTOR_OPTIONS: [&str; 6] =
        ["max_restarts", "max_task_retries", "max_concurrency", "lifetime", "namespace", "get_if_exists"];
    let keywords = options.cloned().unwrap_or_else(|| PyDict::new(py));
    let parse = || options::parse(&Options::default(), options);
    match function {
        Some(class) if class.is_instance_of::<PyType>() => {
            imported!(py, "hopstep.actor", "_remote_class")?.call1((class, keywords))
        }
        Some(function) => RemoteFunction::wrap(function, parse()?).map(Bound::into_any),
        None => {
            if !ACTOR_OPTIONS.iter().any(|name| keywords.contains(name).unwrap_or(false)) {
                parse()?;
            }
            Bound::new(py, Decorator(keywords.unbind())).map(Bound::into_any)
        }
    }
}

/// Restores a pickled remote function. Its state follows.
#[pyfunction]
pub fn _function<'py>(py: Python<'py>, name: String, options: &[u8]) -> PyResult<Bound<'py, RemoteFunction>> {
    RemoteFunction::blank(py, name, decode(options)?).inspect(group::meet)
}

#[pyfunction]
pub fn _with_options(function: Py<RemoteFunction>, options: &[u8]) -> PyResult<WithOptions> {
    Ok(WithOptions { function, options: decode(options)? })
}

fn encode<'py>(py: Python<'py>, options: &Options) -> Bound<'py, PyBytes> {
    PyBytes::new(py, &wire::encode_one(&options.store()))
}

fn decode(bytes: &[u8]) -> PyResult<Options> {
    wire::decode_one(bytes)
        .map(Options::load)
        .map_err(|_| PyValueError::new_err("a pickled remote function is damaged"))
}
