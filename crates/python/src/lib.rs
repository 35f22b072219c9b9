//! The Python extension: task API and worker loop.

mod actors;
mod briefings;
mod buffers;
mod bundle;
mod callback_thread;
mod captured_refs;
mod classes;
mod client;
#[cfg(feature = "debugger")]
mod debug;
mod decorated;
mod definitions;
mod errors;
mod files;
mod flat;
mod function;
mod group;
mod import_contexts;
mod inbox;
mod labels;
mod launch;
mod link;
mod log_records;
mod memory;
mod options;
mod parcels;
mod pickle_files;
mod pickling;
mod recording;
mod refs;
#[cfg(feature = "debugger")]
mod session;
mod state;
mod surveys;
mod trace_context;
mod waits;
mod whole_lines;
mod worker;

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;

/// A module's attribute, looked up once.
macro_rules! imported {
    ($py:expr, $module:literal, $name:literal) => {{
        static FOUND: pyo3::sync::PyOnceLock<Py<PyAny>> = pyo3::sync::PyOnceLock::new();
        $crate::find_once(&FOUND, $py, $module, $name)
    }};
}
pub(crate) use imported;

/// It imports outside the cell's lock, as a finaliser that runs meanwhile may need the same cell.
#[inline]
fn find_once<'a, 'py>(
    cell: &'a pyo3::sync::PyOnceLock<Py<PyAny>>,
    py: Python<'py>,
    module: &str,
    name: &str,
) -> PyResult<&'a Bound<'py, PyAny>> {
    if let Some(found) = cell.get(py) {
        return Ok(found.bind(py));
    }
    let found = py.import(module)?.getattr(name)?;
    Ok(cell.get_or_init(py, || found.unbind()).bind(py))
}

/// The `cluster.json` of this process's client, which is started if there is none yet.
#[cfg(feature = "debugger")]
pub(crate) fn cluster_file(py: Python<'_>) -> PyResult<PathBuf> {
    match &link::Link::ensure(py)?.port {
        link::Port::Client(client) => Ok(client.cluster_file.clone()),
        link::Port::Worker(_) => {
            Err(pyo3::exceptions::PyRuntimeError::new_err("a task cannot open a debug session"))
        }
    }
}

/// The node that this process's client was told to connect through.
#[cfg(feature = "debugger")]
pub(crate) fn preferred_node() -> Option<String> {
    match &link::Link::current()?.port {
        link::Port::Client(client) => client.preferred_node.clone(),
        link::Port::Worker(_) => None,
    }
}

/// Runs the `hopstep` command, and gives its exit code.
#[pyfunction]
fn main(py: Python<'_>, args: Vec<OsString>, python: PathBuf) -> i32 {
    hopstep_cli::BUNDLE_READER.get_or_init(|| bundle::sources);
    py.detach(|| hopstep_cli::main(args, python))
}

/// `sys.breakpointhook` in a worker or a debugged script: it stops marked work, and does nothing elsewhere.
#[pyfunction]
#[pyo3(signature = (*_args, **_kwargs))]
fn breakpoint(_py: Python<'_>, _args: Py<PyAny>, _kwargs: Option<Py<PyAny>>) -> PyResult<()> {
    #[cfg(feature = "debugger")]
    hopstep_tracer::breakpoint(_py)?;
    Ok(())
}

#[pymodule(gil_used = true)]
mod _core {
    use pyo3::prelude::*;

    #[cfg(feature = "debugger")]
    #[pymodule_export]
    use crate::debug::script::{
        end_script_thread, run_enlisted, searching_step, serve_step, start_script_thread,
    };
    #[pymodule_export]
    use crate::{
        breakpoint,
        bundle::{Installed, has_moved_since_init, installed_bundle, watch_imports},
        classes::{is_loading_arguments, turn, turns_begun},
        client::{Connection, disown, init, is_initialized, shutdown},
        definitions::note_definition,
        files::{
            BeforeImport, database_of,
            drivers::{replace_method, statement_of},
            fence::{Fence, is_fenced, is_written_by, remove_later, unfenced},
            folders::{arrival_ns, files_below},
            guard_shelves, move_file,
            news::{has_new_data, may_reach_new_data, note_imported_data},
            open, program_id, settle_files_soon, sows, watch_files,
        },
        function::{_function, _with_options, RemoteFunction, WithOptions, remote},
        import_contexts::watch_contexts,
        launch::{Job, job, submit},
        log_records::{
            errors::{pack_error, unpack_error},
            has_client,
            inputs::LogInputs,
            is_in_task, needs_spare, note_log_filters, note_waiting_records, send_record, show_record,
            spool::{expect_forked_records, watch_forked_records},
            stand_in_for_task,
        },
        main,
        pickling::{_dump_plain, _load_plain},
        refs::{_ref, ObjectRef},
        waits::{
            call_back, cancel, get, nodes, note_done_callback, note_future, put, reader_of, wait, when_ready,
            withdraw,
        },
        whole_lines::write_whole_lines,
        worker::attempts::{TaskContext, current, launch_depth, owned, unowned},
        worker::awaits::{ask_in_loop, sleep_in_loop, wake_loop},
        worker::core_pin::untie,
        worker::executable::change_python,
        worker::late_variables::{describe_late_variables, expect_late_variables},
        worker::output::print_for_task,
        worker::serve,
        worker::variables::expect_variables,
    };

    #[pymodule_init]
    fn finish(module: &Bound<'_, PyModule>) -> PyResult<()> {
        #[cfg(feature = "debugger")]
        crate::session::register(module)?;
        crate::actors::register(module)?;
        crate::parcels::register(module)?;
        crate::state::register(module)?;
        crate::function::make_first_object_with_a_dict(module.py())?;
        module.add("__version__", env!("CARGO_PKG_VERSION"))
    }
}
