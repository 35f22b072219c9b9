//! An answer that is still to come.

use std::time::Duration;

use crate::Result;

/// The request is already on its way. Dropping this gives up the answer but undoes nothing: a step stays
/// armed, and its landing or error goes to [`crate::Session::wait`].
pub struct Pending<T>(std::marker::PhantomData<T>);

impl<T> Pending<T> {
    pub fn wait(self) -> Result<T> {
        todo!()
    }

    /// `None` if there is no answer within `patience`. Call it in a loop to stay open to Ctrl-C.
    pub fn poll(&mut self, _patience: Duration) -> Option<Result<T>> {
        todo!()
    }
}
