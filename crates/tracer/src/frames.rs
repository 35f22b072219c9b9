//! Which Python frames the engineer sees, and the variables in them.

use std::sync::Arc;

use hopstep_discreet::Uncollected;
use hopstep_protocol::debug::Frame;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyString, PyTuple};
use pyo3::{ffi, intern};

use crate::inspect::home::Home;
use crate::inspect::known::import;
use crate::inspect::known::{is_builtin, is_export};
use crate::{ThreadHandle, fast_locals};

const CO_OPTIMIZED: u32 = 0x1;
const CO_VARARGS: u32 = 0x4;
const CO_VARKEYWORDS: u32 = 0x8;
const CO_COROUTINE: u32 = 0x80;
const CO_ASYNC_GENERATOR: u32 = 0x200;

/// The parts of the standard library that only start, schedule or import the user's code.
const MACHINERY: [&str; 7] =
    ["threading.py", "runpy.py", "pkgutil.py", "selectors.py", "asyncio/", "concurrent/", "importlib/"];

/// A frame or a code object that can be shared and compared without Python's lock.
pub(crate) type Shared = Arc<Py<PyAny>>;

pub(crate) fn share(object: &Bound<'_, PyAny>) -> Shared {
    Arc::new(object.clone().unbind())
}

/// On 3.11, making a frame object can run a finalizer. Its thread could then run on, and free what is being read.
fn uncollected<T>(py: Python<'_>, make: impl FnOnce() -> T) -> T {
    let _uncollected = Uncollected::now(py);
    make()
}

pub(crate) fn address(object: &Bound<'_, PyAny>) -> usize {
    object.as_ptr() as usize
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    User,
    /// Shown only where the user's code calls it.
    Library,
    Machinery,
}

/// A code object.
pub(crate) struct Code<'py>(pub Bound<'py, PyAny>);

impl<'py> Code<'py> {
    /// The code that calling `function` is meant to reach, beneath any decorators. No user code runs.
    pub fn of_function(function: &Bound<'py, PyAny>) -> Option<Self> {
        let function = unwrapped(function)?;
        function.getattr(intern!(function.py(), "__code__")).ok().map(Self)
    }

    fn text(&self, attribute: &Bound<'py, PyString>) -> PyResult<String> {
        Ok(self.0.getattr(attribute)?.cast::<PyString>()?.to_string_lossy().into_owned())
    }

    pub fn name(&self) -> PyResult<String> {
        self.text(intern!(self.0.py(), "co_name"))
    }

    pub fn qualified_name(&self) -> PyResult<String> {
        self.text(intern!(self.0.py(), "co_qualname"))
    }

    pub fn file(&self) -> PyResult<String> {
        self.text(intern!(self.0.py(), "co_filename"))
    }

    pub fn number(&self, attribute: &str) -> PyResult<u32> {
        self.0.getattr(attribute)?.extract()
    }

    fn has_flag(&self, flag: u32) -> PyResult<bool> {
        Ok(self.0.getattr(intern!(self.0.py(), "co_flags"))?.extract::<u32>()? & flag != 0)
    }

    pub fn is_coroutine(&self) -> PyResult<bool> {
        self.has_flag(CO_COROUTINE)
    }

    pub fn can_await(&self) -> PyResult<bool> {
        self.has_flag(CO_COROUTINE | CO_ASYNC_GENERATOR)
    }

    /// Whether it looks like a decorator's wrapper: a closure that takes any arguments.
    pub fn is_wrapper(&self) -> PyResult<bool> {
        Ok(self.has_flag(CO_VARARGS)?
            && self.has_flag(CO_VARKEYWORDS)?
            && !self.0.getattr("co_freevars")?.is_empty()?)
    }

    pub fn is_comprehension(&self) -> PyResult<bool> {
        Ok(matches!(self.name()?.as_str(), "<listcomp>" | "<setcomp>" | "<dictcomp>" | "<genexpr>"))
    }

    /// The code objects that are written directly inside this one.
    pub fn nested(&self) -> PyResult<Vec<Self>> {
        let constants = self.0.getattr(intern!(self.0.py(), "co_consts"))?.cast_into::<PyTuple>()?;
        Ok(constants.iter().filter(|constant| constant.get_type().is(self.0.get_type())).map(Self).collect())
    }

    fn has_variable(&self, name: &Bound<'py, PyAny>) -> PyResult<bool> {
        let (py, has) = (name.py(), |group| self.0.getattr(group)?.contains(name));
        Ok(has(intern!(py, "co_varnames"))?
            || has(intern!(py, "co_cellvars"))?
            || has(intern!(py, "co_freevars"))?)
    }

    /// From Python 3.12, a comprehension's variable is listed as its function's.
    fn is_comprehensions(&self, name: &Bound<'py, PyAny>) -> PyResult<bool> {
        let Ok(index) = self.0.getattr("co_varnames")?.cast::<PyTuple>()?.index(name) else {
            return Ok(false);
        };
        let Ok(saves) = import(name.py(), "opcode")?.getattr("opmap")?.get_item("LOAD_FAST_AND_CLEAR") else {
            return Ok(false);
        };
        let (bytecode, wanted): (Vec<u8>, _) =
            (self.0.getattr("co_code")?.extract()?, [saves.extract()?, index as u8]);
        Ok(bytecode.chunks(2).any(|it| it == wanted))
    }

    pub fn parameters(&self) -> PyResult<Parameters<'py>> {
        let py = self.0.py();
        let mut names = self.0.getattr(intern!(py, "co_varnames"))?.cast_into::<PyTuple>()?.into_iter();
        let count = |attribute| self.0.getattr(attribute)?.extract::<usize>();
        Ok(Parameters {
            positional: names.by_ref().take(count(intern!(py, "co_argcount"))?).collect(),
            keyword: names.by_ref().take(count(intern!(py, "co_kwonlyargcount"))?).collect(),
            star: if self.has_flag(CO_VARARGS)? { names.next() } else { None },
            double_star: if self.has_flag(CO_VARKEYWORDS)? { names.next() } else { None },
        })
    }

    /// `collections.namedtuple` writes this code, which an event loop calls too.
    fn makes_named_tuple(&self) -> PyResult<bool> {
        let is_class = |first: &Bound<'_, PyAny>| first.eq("_cls").unwrap_or(false);
        Ok(self.name()? == "<lambda>" && self.parameters()?.positional.first().is_some_and(is_class))
    }

    pub fn origin(&self) -> PyResult<Origin> {
        let file = self.file()?;
        let (library, hopstep) = roots(self.0.py())?;
        Ok(if let Some(module) = file.strip_prefix(hopstep) {
            if module.starts_with("kestrel/") { Origin::User } else { Origin::Machinery }
        } else if is_loader(&file) || file.ends_with("/bin/hopstep") || file == "<frozen runpy>" {
            Origin::Machinery
        } else if file.starts_with("<frozen ") || file == "<string>" && self.makes_named_tuple()? {
            Origin::Library
        } else {
            match file.strip_prefix(library) {
                Some(module) if MACHINERY.iter().any(|part| module.starts_with(part)) => Origin::Machinery,
                Some(module) if !module.starts_with("site-packages/") => Origin::Library,
                _ => Origin::User,
            }
        })
    }
}

fn is_loader(file: &str) -> bool {
    file.starts_with("<frozen importlib") || file.contains("/cloudpickle/")
}

pub(crate) struct Parameters<'py> {
    pub positional: Vec<Bound<'py, PyAny>>,
    pub keyword: Vec<Bound<'py, PyAny>>,
    pub star: Option<Bound<'py, PyAny>>,
    pub double_star: Option<Bound<'py, PyAny>>,
}

/// The innermost plain function along `__wrapped__`.
pub(crate) fn unwrapped<'py>(function: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    const MOST_DECORATORS: usize = 32;
    let inner = |outer: &Bound<'py, PyAny>| {
        instance_dict(outer)?.get_item(intern!(outer.py(), "__wrapped__")).ok()?
    };
    std::iter::successors(Some(function.clone()), inner)
        .take(MOST_DECORATORS)
        .filter(|layer| layer.get_type().name().is_ok_and(|name| name == "function"))
        .last()
}

unsafe extern "C" {
    /// Every CPython exports it, though the stable ABI does not list it.
    fn _PyObject_GetDictPtr(object: *mut ffi::PyObject) -> *mut *mut ffi::PyObject;
}

/// An object's own `__dict__`, whatever its class overrides. Making an empty one would change the object's pickle.
pub(crate) fn instance_dict<'py>(object: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
    // SAFETY: the call takes any object and sets no error. It gives null, or a place that holds null or a live dict.
    let dict = unsafe {
        Bound::from_borrowed_ptr_or_opt(object.py(), *_PyObject_GetDictPtr(object.as_ptr()).as_ref()?)
    };
    dict?.cast_into_exact().ok()
}

/// The folders of the standard library and of hopstep, each with its final slash.
fn roots(py: Python<'_>) -> PyResult<&(String, String)> {
    static ROOTS: PyOnceLock<(String, String)> = PyOnceLock::new();
    let folder = |module: &str| -> PyResult<String> {
        let mut file: String = import(py, module)?.getattr("__file__")?.extract()?;
        file.truncate(file.rfind('/').map_or(0, |slash| slash + 1));
        Ok(file)
    };
    ROOTS.get_or_try_init(py, || Ok((folder("os")?, folder("hopstep")?)))
}

/// A frame object.
#[derive(Clone)]
pub(crate) struct Live<'py>(pub Bound<'py, PyAny>);

impl<'py> Live<'py> {
    pub fn current(py: Python<'py>) -> Option<Self> {
        Self::of_thread(py, ThreadHandle::current(py))
    }

    /// A thread's innermost frame.
    pub fn of_thread(py: Python<'py>, thread: ThreadHandle) -> Option<Self> {
        let state = thread.state(py)?;
        // SAFETY: the thread state is alive, and the call returns a new reference or null.
        let frame = uncollected(py, || unsafe { ffi::PyThreadState_GetFrame(state) });
        // SAFETY: as above.
        unsafe { Bound::from_owned_ptr_or_opt(py, frame.cast()) }.map(Self)
    }

    pub fn code(&self) -> Code<'py> {
        // SAFETY: this is a frame object, and every frame has code. The reference is new.
        Code(unsafe {
            Bound::from_owned_ptr(self.0.py(), ffi::PyFrame_GetCode(self.0.as_ptr().cast()).cast())
        })
    }

    pub fn line(&self) -> u32 {
        // SAFETY: this is a frame object.
        unsafe { ffi::PyFrame_GetLineNumber(self.0.as_ptr().cast()) }.max(0) as u32
    }

    /// The offset of the instruction that is running.
    pub fn offset(&self) -> PyResult<i64> {
        self.0.getattr(intern!(self.0.py(), "f_lasti"))?.extract()
    }

    /// For a suspended frame: whether that is at a `yield`, and not an `await`. Its `RESUME` says so.
    pub fn is_at_yield(&self) -> PyResult<bool> {
        let resume: u8 = import(self.0.py(), "opcode")?.getattr("opmap")?.get_item("RESUME")?.extract()?;
        let bytecode: Vec<u8> = self.code().0.getattr("co_code")?.extract()?;
        let mut next = bytecode.chunks(2).skip(self.offset()? as usize / 2).take(2);
        Ok(next.any(|instruction| instruction[0] == resume && instruction[1] & 3 == 1))
    }

    pub fn caller(&self) -> Option<Self> {
        let py = self.0.py();
        let caller = uncollected(py, || self.0.getattr(intern!(py, "f_back")));
        caller.ok().filter(|frame| !frame.is_none()).map(Self)
    }

    /// This frame and its callers.
    pub fn outwards(&self) -> impl Iterator<Item = Self> + use<'py> {
        std::iter::successors(Some(self.clone()), Self::caller)
    }

    pub fn is_shown(&self) -> PyResult<bool> {
        for frame in self.outwards() {
            match frame.code().origin()? {
                Origin::Library => {}
                origin => return Ok(origin == Origin::User),
            }
        }
        Ok(false)
    }

    /// Whether this runs for an import that no user code asked for.
    pub fn is_loading(&self) -> PyResult<bool> {
        let mut is_loading = false;
        for frame in self.outwards() {
            let code = frame.code();
            is_loading = is_loader(&code.file()?) || (is_loading && code.origin()? != Origin::User);
        }
        Ok(is_loading)
    }

    /// False in code that is generated without builtins, as a `namedtuple`'s. No expression could run on top of it.
    pub fn can_import(&self) -> PyResult<bool> {
        let builtins = self.0.getattr(intern!(self.0.py(), "f_builtins"))?;
        builtins.cast::<PyDict>().map_or(Ok(false), |builtins| builtins.contains("__import__"))
    }

    pub fn globals(&self) -> PyResult<Bound<'py, PyDict>> {
        Ok(self.0.getattr(intern!(self.0.py(), "f_globals"))?.cast_into()?)
    }

    pub fn scope(&self) -> PyResult<Scope> {
        let locals = PyDict::new(self.0.py());
        self.copy_locals(&locals)?;
        Ok(Scope { code: Some(share(&self.code().0)), ..Scope::new(locals, self.globals()?) })
    }

    fn copy_locals(&self, into: &Bound<'py, PyDict>) -> PyResult<()> {
        if self.code().has_flag(CO_OPTIMIZED)? {
            return fast_locals::copy(self, into);
        }
        let namespace = self.0.getattr(intern!(self.0.py(), "f_locals"))?;
        // A class body's may be the user's own mapping.
        if namespace.is_exact_instance_of::<PyDict>() || namespace.get_type().name()? == "FrameLocalsProxy" {
            into.call_method1("update", (namespace,))?;
        }
        Ok(())
    }
}

/// The names that an expression can see.
pub(crate) struct Scope {
    pub locals: Py<PyDict>,
    pub globals: Py<PyDict>,
    pub home: Home,
    code: Option<Shared>,
}

impl Scope {
    pub fn new(locals: Bound<'_, PyDict>, globals: Bound<'_, PyDict>) -> Self {
        Self { locals: locals.unbind(), globals: globals.unbind(), home: Home::default(), code: None }
    }

    /// Whether a variable of the function hides this global, as it does even while it is unbound.
    pub fn hides(&self, name: &Bound<'_, PyAny>) -> PyResult<bool> {
        let Some(code) = self.code.as_ref().map(|code| Code(code.bind(name.py()).clone())) else {
            return Ok(false);
        };
        Ok(code.has_flag(CO_OPTIMIZED)? && code.has_variable(name)? && !code.is_comprehensions(name)?)
    }

    pub fn clone_ref(&self, py: Python<'_>) -> Self {
        let (home, code) = (self.home.clone(), self.code.clone());
        Self { locals: self.locals.clone_ref(py), globals: self.globals.clone_ref(py), home, code }
    }
}

/// A frame as the engineer sees it. A comprehension is part of the function around it, on every Python.
#[derive(Clone)]
pub(crate) struct View {
    pub shown: Frame,
    pub frame: Shared,
    /// Outermost first.
    comprehensions: Vec<Shared>,
    /// The exception or the returned value that the stop is about, and its name in expressions.
    pub outcome: Option<(&'static str, Shared)>,
    home: Home,
}

impl View {
    /// For a question that another thread may answer.
    pub fn on(mut self, thread: ThreadHandle) -> Self {
        self.home.thread = Some(thread);
        self
    }

    pub fn live<'py>(&self, py: Python<'py>) -> Live<'py> {
        Live(self.frame.bind(py).clone())
    }

    /// The frame that runs its line, which before Python 3.12 may be a comprehension's.
    pub fn innermost<'py>(&self, py: Python<'py>) -> Live<'py> {
        Live(self.comprehensions.last().unwrap_or(&self.frame).bind(py).clone())
    }

    pub fn scope(&self, py: Python<'_>) -> PyResult<Scope> {
        let scope = Scope { home: self.home.clone(), ..self.live(py).scope()? };
        for frame in &self.comprehensions {
            Live(frame.bind(py).clone()).copy_locals(scope.locals.bind(py))?;
        }
        if let Some((name, value)) = &self.outcome {
            scope.locals.bind(py).set_item(name, &**value)?;
        }
        Ok(scope)
    }
}

/// The shown frames of a stack that is given outermost first, with each frame's line. Innermost first.
fn views<'py>(stack: impl Iterator<Item = (Live<'py>, u32)>) -> PyResult<Vec<View>> {
    let mut views: Vec<View> = Vec::new();
    let mut shown_caller: Option<Code<'py>> = None;
    for (frame, line) in stack {
        let code = frame.code();
        let caller = shown_caller.take();
        match code.origin()? {
            Origin::Machinery => continue,
            Origin::Library if caller.is_none() => continue,
            _ => {}
        }
        match (views.last_mut(), caller) {
            (Some(view), Some(caller))
                if code.is_comprehension()? && caller.nested()?.iter().any(|inner| inner.0.is(&code.0)) =>
            {
                view.shown.line = line;
                view.comprehensions.push(share(&frame.0));
            }
            _ => views.push(View {
                shown: Frame { function: code.name()?, file: code.file()?, line },
                frame: share(&frame.0),
                comprehensions: Vec::new(),
                outcome: None,
                home: Home::default(),
            }),
        }
        shown_caller = Some(code);
    }
    views.reverse();
    Ok(views)
}

/// The shown frames from this one outwards.
pub(crate) fn stack_from(frame: Option<Live<'_>>) -> PyResult<Vec<View>> {
    let frames: Vec<_> = frame.iter().flat_map(Live::outwards).collect();
    views(frames.into_iter().rev().map(|frame| {
        let line = frame.line();
        (frame, line)
    }))
}

/// The shown frames that an exception has ended, from where it was raised outwards.
pub(crate) fn stack_of_error(py: Python<'_>, error: &PyErr) -> PyResult<Vec<View>> {
    let mut frames = Vec::new();
    let mut entry = error.traceback(py).map_or_else(|| py.None().into_bound(py), Bound::into_any);
    while !entry.is_none() {
        frames.push((Live(entry.getattr("tb_frame")?), entry.getattr("tb_lineno")?.extract().unwrap_or(0)));
        entry = entry.getattr("tb_next")?;
    }
    views(frames.into_iter())
}

/// A thread's shown frames. While an `async def` task awaits it has none, so its coroutines are taken.
pub(crate) fn stack_of_task(py: Python<'_>, thread: ThreadHandle) -> PyResult<Vec<View>> {
    let innermost = Live::of_thread(py, thread);
    let stack = stack_from(innermost.clone())?;
    let runs_loop = |frame: &Live<'_>| {
        let code = frame.code();
        code.name().is_ok_and(|name| name == "run_until_complete")
            && code.origin().ok() == Some(Origin::Machinery)
    };
    let Some(runner) = innermost.iter().flat_map(Live::outwards).find(runs_loop).filter(|_| stack.is_empty())
    else {
        return Ok(stack);
    };
    runner.scope()?.locals.bind(py).get_item("future")?.map_or(Ok(stack), |task| stack_of_coroutines(&task))
}

/// The shown frames of an asyncio task that awaits. Any other object has none.
pub(crate) fn stack_of_coroutines(task: &Bound<'_, PyAny>) -> PyResult<Vec<View>> {
    let task = Some(task).filter(|it| is_export(&it.get_type(), "_asyncio", "Task"));
    let outermost = task.map(|task| task.call_method0("get_coro")).transpose()?;
    let chain = std::iter::successors(outermost.and_then(awaiting), |(outer, kind)| {
        awaiting(outer.getattr(format!("{kind}_await")).ok()?)
    });
    let frames =
        chain.filter_map(|(it, kind)| it.getattr(format!("{kind}_frame")).ok().filter(|it| !it.is_none()));
    let mut views = views(frames.map(Live).map(|frame| {
        let line = frame.line();
        (frame, line)
    }))?;
    let context = task.and_then(context_of);
    views.iter_mut().for_each(|view| view.home.context.clone_from(&context));
    Ok(views)
}

/// Python 3.11 has no `get_context`.
fn context_of(task: &Bound<'_, PyAny>) -> Option<Shared> {
    let held = import(task.py(), "gc").ok()?.call_method1("get_referents", (task,)).ok()?;
    let is_context = |it: &Bound<'_, PyAny>| is_export(&it.get_type(), "_contextvars", "Context");
    held.try_iter().ok()?.flatten().find(is_context).as_ref().map(share)
}

/// The coroutine or async generator that an awaited object is, and the prefix of its attributes.
fn awaiting(awaited: Bound<'_, PyAny>) -> Option<(Bound<'_, PyAny>, &'static str)> {
    if !is_builtin(&awaited, &["async_generator_asend", "async_generator_athrow"]) {
        return is_builtin(&awaited, &["coroutine"]).then_some((awaited, "cr"));
    }
    // No attribute gives its generator.
    let held = import(awaited.py(), "gc").ok()?.call_method1("get_referents", (awaited,)).ok()?;
    Some((held.get_item(0).ok().filter(|it| is_builtin(it, &["async_generator"]))?, "ag"))
}
