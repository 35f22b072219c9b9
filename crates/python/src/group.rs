//! Shipping functions. A group is one pickle of a remote function and of all those that it can reach.
//!
//! Each is restored knowing its place in the group, so a worker launches children without pickling them.

use std::cell::RefCell;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hopstep_protocol::{Blob, BlobId, Function, ObjectId};
use pyo3::prelude::*;

use crate::captured_refs::CapturedRefs;
use crate::classes::{self, Held};
use crate::function::RemoteFunction;
use crate::link::{Defined, Link};
use crate::pickling::{self, Pickled};
use crate::refs::ObjectRef;
use crate::state::stored::{self, State};
use crate::state::{self, Scope, Watch};
use crate::{files, import_contexts, imported};

type Members = Vec<Py<RemoteFunction>>;

thread_local! {
    /// The functions met so far in the group that this thread is pickling, or unpickling. Both meet them
    /// in the same order.
    static MEMBERS: RefCell<Option<Members>> = const { RefCell::new(None) };
}

/// 0.4.0 stored the client's state with each group. Such a blob still reads as the group's pickle, as it begins by pushing the state as
/// bytes and popping it: these opcodes, a length in four bytes, the state, and `POP`.
const PUSH: &[u8] = b"\x80\x05B";
const POP: &[u8] = b"0";

/// The pickle of a group's functions.
struct Pickle {
    bytes: Bytes,
    functions: Vec<String>,
    captured: Vec<Py<ObjectRef>>,
    /// If it was made here: what it holds by value, and the `edition` when it was made.
    made_from: Option<(Watch, u64)>,
    scope: Scope,
}

/// A pickle, with any state that 0.4.0 stored.
pub struct Group {
    link: Arc<Link>,
    pickle: Arc<Pickle>,
    state: Option<BlobId>,
    /// The refs that the state captured.
    captured: Vec<Py<ObjectRef>>,
    blob: Blob,
    defined: OnceLock<Defined>,
}

#[derive(Clone)]
pub struct Shipped {
    group: Arc<Group>,
    index: u32,
}

impl Group {
    fn new(link: &Arc<Link>, pickle: Arc<Pickle>, state: Option<&State>) -> Arc<Self> {
        let bytes = match state {
            None => pickle.bytes.clone(),
            Some(State { bytes, .. }) => {
                [PUSH, &(bytes.len() as u32).to_le_bytes(), bytes, POP, &pickle.bytes].concat().into()
            }
        };
        let blob = Blob { id: BlobId::of(&bytes), functions: pickle.functions.clone(), bytes };
        let captured = state.iter().flat_map(|state| &state.captured);
        let captured = Python::attach(|py| captured.map(|held| held.clone_ref(py)).collect());
        let (link, state) = (link.clone(), state.map(|state| state.id));
        Arc::new(Self { link, pickle, state, captured, blob, defined: OnceLock::new() })
    }
}

impl Shipped {
    /// Pickles `root` as a new group.
    pub fn new(link: &Arc<Link>, root: &Bound<'_, RemoteFunction>, earlier: Option<Self>) -> PyResult<Self> {
        let earlier = earlier.and_then(|it| {
            it.group.pickle.made_from.as_ref().map(|(watch, _)| watch.shows_assignment(root.py()))
        });
        if earlier == Some(true) {
            imported!(root.py(), "hopstep._pickles._editions", "renew")?.call1((root,))?;
        }
        // First, so that a change that another thread makes meanwhile is never taken as sent.
        let made_from = Some((state::watch_by_value(root)?, edition()));
        let dump = || pickling::dump(root, || format!("the function {}", root.get().name()));
        let ((pickled, members), scope) = Scope::of(|| gather(dump));
        let Pickled { bytes, refs: captured } = pickled?;
        let bytes = files::described(bytes);
        let functions = or_only(members, root).iter().map(|member| member.get().name().to_owned()).collect();
        let pickle = Arc::new(Pickle { bytes, functions, captured, made_from, scope });
        Ok(Self { group: Group::new(link, pickle, None), index: 0 })
    }

    /// Whether pickling the function again would give the same.
    pub fn is_current(&self, py: Python<'_>, link: &Arc<Link>) -> bool {
        let made_from = self.group.pickle.made_from.as_ref();
        Arc::ptr_eq(&self.group.link, link)
            && made_from.is_none_or(|(watch, then)| *then == edition() && !watch.has_changed(py))
    }

    pub fn scope(&self) -> &Scope {
        &self.group.pickle.scope
    }

    /// The same function with this state, or `None` if it has that.
    pub fn with_state(&self, state: Option<Arc<State>>) -> Option<Self> {
        let Group { link, pickle, .. } = &*self.group;
        (self.group.state != state.as_ref().map(|state| state.id))
            .then(|| Self { group: Group::new(link, pickle.clone(), state.as_deref()), index: self.index })
    }

    /// What this alone holds for its watch, which may lead back to its function.
    pub fn references(&self) -> impl Iterator<Item = &Py<PyAny>> {
        let is_sole = Arc::strong_count(&self.group) == 1 && Arc::strong_count(&self.group.pickle) == 1;
        self.group.pickle.made_from.iter().filter(move |_| is_sole).flat_map(|(watch, _)| watch.references())
    }

    /// The refs that the functions and the state captured. Every call lists them.
    pub fn captured(&self) -> impl Iterator<Item = ObjectId> + '_ {
        pickling::ids(&self.group.pickle.captured).chain(pickling::ids(&self.group.captured))
    }

    /// Those that the functions captured.
    pub fn captured_refs(&self) -> &[Py<ObjectRef>] {
        &self.group.pickle.captured
    }

    /// What `define` is going to add to the runtime's memory.
    pub fn undefined_bytes(&self) -> usize {
        if self.group.defined.get().is_some() { 0 } else { self.group.blob.bytes.len() }
    }

    /// What a call names it by.
    pub fn define(&self) -> Function {
        let Group { link, blob, defined, .. } = &*self.group;
        Function { group: defined.get_or_init(|| link.define(blob)).id, index: self.index }
    }
}

/// A group as a worker gets it. Its first task unpickles it.
pub struct Received {
    pub blob: Blob,
    state: Option<(BlobId, Bytes)>,
    pickle: Bytes,
    members: OnceLock<(Members, Held)>,
    pub captured: OnceLock<CapturedRefs>,
}

impl Received {
    pub fn new(blob: Blob) -> Self {
        let (length, start) = (blob.bytes.strip_prefix(PUSH).and_then(<[u8]>::first_chunk), PUSH.len() + 4);
        let end =
            length.map(|it| start + u32::from_le_bytes(*it) as usize).filter(|end| *end < blob.bytes.len());
        let state = end.map(|end| blob.bytes.slice(start..end)).map(|bytes| (BlobId::of(&bytes), bytes));
        let pickle = blob.bytes.slice(end.map_or(0, |end| end + POP.len())..);
        Self { blob, state, pickle, members: OnceLock::new(), captured: OnceLock::new() }
    }

    /// For a task that is about to run: puts the client's state in place, and gives the function at `index`.
    pub fn enter<'py>(
        &self,
        py: Python<'py>,
        link: &Arc<Link>,
        index: u32,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        if self.members.get().is_none() {
            files::learn(py, &self.pickle)?;
        }
        classes::begin_task();
        import_contexts::catch_up(py)?;
        match &self.state {
            Some((id, bytes)) => {
                stored::enter(py, link, *id, bytes)?;
                classes::is_shared().then(|| stored::keep_for_task(py)).transpose()?;
            }
            None => stored::leave(py)?,
        }
        cfg_select! {
            feature = "debugger" => crate::bundle::mended::enter(py, || self.function(py, link, index)),
            _ => self.function(py, link, index),
        }
    }

    fn function<'py>(
        &self,
        py: Python<'py>,
        link: &Arc<Link>,
        index: u32,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        state::begin_task(py)?;
        let (members, classes) = match self.members.get() {
            Some(loaded) => loaded,
            None => {
                let loaded = Held::of(py, || self.load(py, link))?;
                self.members.get_or_init(|| loaded)
            }
        };
        classes.enter(py)?;
        // A neighbour may have imported its modules meanwhile.
        if classes::is_shared() {
            import_contexts::catch_up(py)?;
            if self.state.is_some() {
                imported!(py, "hopstep._modules._counters", "set_variables")?.call0()?;
            }
        }
        members.get(index as usize).map(|member| member.get().function(py).cloned()).transpose()
    }

    fn load(&self, py: Python<'_>, link: &Arc<Link>) -> PyResult<Members> {
        let (loaded, members) = gather(|| pickling::load_functions(py, link, self.pickle.clone()));
        let (root, captured) = loaded?;
        let watched = CapturedRefs::find(py, vec![root.clone()], &captured)?;
        let (bytes, functions) = (self.pickle.clone(), self.blob.functions.clone());
        let pickle =
            Arc::new(Pickle { bytes, functions, captured, made_from: None, scope: Scope::default() });
        let applied = stored::current();
        let captured = applied.iter().flat_map(|it| &it.captured).map(|held| held.clone_ref(py)).collect();
        let (link, state, blob) = (link.clone(), self.state.as_ref().map(|(id, _)| *id), self.blob.clone());
        let group = Arc::new(Group { link, pickle, state, captured, blob, defined: OnceLock::new() });
        for (member, index) in members.iter().zip(0..) {
            member.get().set_shipped(Shipped { group: group.clone(), index });
        }
        // Of two threads that have loaded it, the first's functions are used.
        let _ = self.captured.set(watched);
        Ok(or_only(members, root.cast()?))
    }
}

/// It rises when every function must be pickled again.
fn edition() -> u64 {
    state::reloads() + files::edition()
}

/// Notes a function that is being pickled by value, or restored.
pub fn meet(function: &Bound<'_, RemoteFunction>) {
    MEMBERS
        .with_borrow_mut(|members| members.as_mut().map(|members| members.push(function.clone().unbind())));
}

/// For a pickle that is begun again.
pub fn forget_members() {
    let met = MEMBERS.with_borrow_mut(|members| members.as_mut().map(std::mem::take));
    drop(met);
}

/// Loading a group can import a module, whose state is no part of the group.
#[pyfunction]
pub fn load_apart<'py>(load: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    gather(|| load.call0()).0
}

fn gather<T>(work: impl FnOnce() -> T) -> (T, Members) {
    let outer = MEMBERS.replace(Some(Vec::new()));
    let result = work();
    (result, MEMBERS.replace(outer).unwrap_or_default())
}

/// A function that goes by its name is alone in its group.
fn or_only(members: Members, root: &Bound<'_, RemoteFunction>) -> Members {
    if members.is_empty() { vec![root.clone().unbind()] } else { members }
}
