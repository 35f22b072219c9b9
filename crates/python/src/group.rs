//! Shipping functions. A group is one pickle of a remote function and of all those that it can reach.
//!
//! Each is restored knowing its place in the group, so a worker launches children without pickling them.

use std::cell::RefCell;
use std::sync::{Arc, OnceLock};

use hopstep_protocol::{Blob, BlobId, Function};
use pyo3::prelude::*;

use crate::function::RemoteFunction;
use crate::link::{Defined, Link};
use crate::pickling;
use crate::refs::ObjectRef;

type Members = Vec<Py<RemoteFunction>>;

thread_local! {
    /// The functions met so far in the group that this thread is pickling, or unpickling. Both meet them
    /// in the same order.
    static MEMBERS: RefCell<Option<Members>> = const { RefCell::new(None) };
}

pub struct Group {
    pub link: Arc<Link>,
    blob: Blob,
    /// The refs that the functions captured. Every call lists them.
    pub captured: Vec<Py<ObjectRef>>,
    defined: OnceLock<Defined>,
}

#[derive(Clone)]
pub struct Shipped {
    pub group: Arc<Group>,
    index: u32,
}

impl Shipped {
    /// Pickles `root` as a new group.
    pub fn new(link: &Arc<Link>, root: &Bound<'_, RemoteFunction>) -> PyResult<Self> {
        let (pickled, members) =
            gather(|| pickling::dump(root, || format!("the function {}", root.get().name())));
        let pickled = pickled?;
        let members = or_only(members, root);
        let functions = members.iter().map(|member| member.get().name().to_owned()).collect();
        let blob = Blob { id: BlobId::of(&pickled.bytes), functions, bytes: pickled.bytes };
        let group = Group { link: link.clone(), blob, captured: pickled.refs, defined: OnceLock::new() };
        Ok(Self { group: Arc::new(group), index: 0 })
    }

    /// What a call names it by.
    pub fn define(&self) -> Function {
        let Group { link, blob, defined, .. } = &*self.group;
        Function { group: defined.get_or_init(|| link.define(blob)).id, index: self.index }
    }
}

/// Unpickles a group, and gives its functions by index.
pub fn load(py: Python<'_>, link: &Arc<Link>, blob: &Blob) -> PyResult<Members> {
    let (loaded, members) = gather(|| pickling::load_functions(py, link, blob.bytes.clone()));
    let (root, captured) = loaded?;
    let group =
        Arc::new(Group { link: link.clone(), blob: blob.clone(), captured, defined: OnceLock::new() });
    for (member, index) in members.iter().zip(0..) {
        member.get().set_shipped(Shipped { group: group.clone(), index });
    }
    Ok(or_only(members, root.cast()?))
}

/// Notes a function that is being pickled by value, or restored.
pub fn meet(function: &Bound<'_, RemoteFunction>) {
    MEMBERS
        .with_borrow_mut(|members| members.as_mut().map(|members| members.push(function.clone().unbind())));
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
