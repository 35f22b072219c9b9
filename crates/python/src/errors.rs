//! The exceptions of `hopstep.exceptions`.

use hopstep_protocol::Failure;
use hopstep_protocol::worker::Reply;
use pyo3::exceptions::{PyPermissionError, PyRuntimeError};
use pyo3::{PyErr, import_exception};

import_exception!(hopstep.exceptions, ActorDiedError);
import_exception!(hopstep.exceptions, ActorUnavailableError);
import_exception!(hopstep.exceptions, DeadlineExceededError);
import_exception!(hopstep.exceptions, GetTimeoutError);
import_exception!(hopstep.exceptions, ObjectLostError);
import_exception!(hopstep.exceptions, OutOfMemoryError);
import_exception!(hopstep.exceptions, RefusedError);
import_exception!(hopstep.exceptions, StateError);
import_exception!(hopstep.exceptions, TaskCancelledError);
import_exception!(hopstep.exceptions, TaskTimeoutError);
import_exception!(hopstep.exceptions, VersionMismatchError);
import_exception!(hopstep.exceptions, WorkerCrashedError);

pub fn of_failure(failure: Failure, why: String) -> PyErr {
    match failure {
        Failure::Crashed => WorkerCrashedError::new_err(why),
        Failure::TimedOut => TaskTimeoutError::new_err(why),
        Failure::Cancelled => TaskCancelledError::new_err(why),
        Failure::Lost | Failure::Missing => ObjectLostError::new_err(why),
        Failure::OutOfMemory => OutOfMemoryError::new_err(why),
        Failure::Forbidden => PyPermissionError::new_err(why),
        Failure::Refused => RefusedError::new_err(why),
        Failure::ActorDied => ActorDiedError::new_err(why),
        Failure::ActorUnavailable => ActorUnavailableError::new_err(why),
        Failure::Late => DeadlineExceededError::new_err(why),
    }
}

pub fn unexpected(reply: &Reply) -> PyErr {
    PyRuntimeError::new_err(format!("the runtime's reply does not fit the request: {reply:.200?}"))
}
