//! Points the import tables of the interpreter and its standard modules at `waits`. Other native code is left alone.

use std::ffi::c_int;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;
use plt_rs::{DynamicLibrary, LoadedLibrary, RelocationTable, collect_modules};

use super::waits;

fn is_pythons(library: &LoadedLibrary<'_>) -> bool {
    let interpreter = pyo3::ffi::Py_IsInitialized as *const () as usize;
    library.name().contains("/lib-dynload/")
        || segments(library, libc::PT_LOAD).any(|it| it.contains(&interpreter))
}

fn segments(library: &LoadedLibrary<'_>, kind: u32) -> impl Iterator<Item = Range<usize>> {
    library.program_headers().filter(move |it| it.header_type() == kind).map(|it| {
        let start = library.addr() + it.virtual_addr();
        start..start + it.memory_size()
    })
}

/// A library's entries that have a stand-in.
struct Table {
    base: usize,
    /// The pages that the loader made read-only.
    sealed: Range<usize>,
    /// The address of each that has yet to be changed, and of its stand-in.
    entries: Vec<(usize, usize)>,
}

static TABLES: Mutex<Vec<Table>> = Mutex::new(Vec::new());

/// It changes nothing, so a fork server does it once for all its debug workers.
pub fn read_tables() {
    let (mut all, page) = (TABLES.lock(), rustix::param::page_size());
    for library in collect_modules().into_iter().filter(is_pythons) {
        let base = library.addr();
        if all.iter().any(|it| it.base == base) {
            continue;
        }
        let sealed = segments(&library, libc::PT_GNU_RELRO).next().unwrap_or_default();
        let Ok(tables) = DynamicLibrary::initialize(library) else { continue };
        let lazy = match tables.plt() {
            Some(RelocationTable::WithAddend(table)) => Some(table),
            _ => None,
        };
        let entries = lazy.into_iter().chain(tables.addend_relocs()).flat_map(|table| table.entries());
        let entries = entries.filter(|entry| entry.symbol_index() != 0).filter_map(|entry| {
            let name =
                tables.symbols()?.resolve_name(entry.symbol_index() as usize, tables.string_table())?;
            Some((base + entry.r_offset as usize, waits::stand_in(&name)? as usize))
        });
        let sealed = sealed.start / page * page..sealed.end / page * page;
        all.push(Table { base, sealed, entries: entries.collect() });
    }
}

pub(super) fn redirect() {
    read_tables();
    for Table { sealed, entries, .. } in TABLES.lock().iter_mut().filter(|it| !it.entries.is_empty()) {
        // SAFETY: these are the pages that the loader made read-only.
        let protect =
            |how| unsafe { libc::mprotect(sealed.start as *mut _, sealed.end - sealed.start, how) == 0 };
        if protect(libc::PROT_READ | libc::PROT_WRITE) {
            for (entry, stand_in) in entries.drain(..) {
                // SAFETY: the entry holds the address of a function with the stand-in's signature.
                unsafe { (entry as *mut usize).write_volatile(stand_in) };
            }
            protect(libc::PROT_READ);
        }
    }
}

/// A timed wait for a lock that is under way ends at a signal, and Python then makes it again through the new table.
pub(super) fn restart_waits() {
    extern "C" fn nothing(_: c_int) {}
    let (signal, libraries) = (libc::SIGRTMAX() - 1, collect_modules());
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let threads = threads.filter_map(|entry| entry.file_name().to_str()?.parse::<libc::pid_t>().ok());
    // Our caller holds Python's lock, so none of these can go on to another library's wait meanwhile.
    for thread in threads.filter(|thread| is_in_pythons_wait(*thread, &libraries) == Some(true)) {
        // SAFETY: zeroes are a valid `sigaction`, and the handler does nothing.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &raw mut action);
            let ours = nothing as *const () as libc::sighandler_t;
            if [libc::SIG_DFL, ours].contains(&action.sa_sigaction) {
                (action.sa_sigaction, action.sa_flags) = (ours, libc::SA_RESTART | libc::SA_ONSTACK);
                libc::sigaction(signal, &raw const action, std::ptr::null_mut());
                libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, signal);
            }
        }
    }
}

/// A signal would cut another library's wait short. The address that libc returns to is near the top of the stack.
fn is_in_pythons_wait(thread: libc::pid_t, libraries: &[LoadedLibrary<'_>]) -> Option<bool> {
    const WORD: usize = size_of::<usize>();
    let call = fs::read_to_string(format!("/proc/self/task/{thread}/syscall")).ok()?;
    let mut words = call.split_whitespace();
    // A futex's fourth argument is its timeout.
    if words.next()?.parse() != Ok(libc::SYS_futex) || words.nth(3)? == "0x0" {
        return Some(false);
    }
    let mut registers = call.split_whitespace().rev().map(|it| usize::from_str_radix(it.get(2..)?, 16).ok());
    let (counter, top) = (registers.next()??, registers.next()??);
    let mut stack = [0; 32 * WORD];
    File::open("/proc/self/mem").ok()?.read_exact_at(&mut stack, top as u64).ok()?;
    let home =
        |address| libraries.iter().find(|it| segments(it, libc::PT_LOAD).any(|it| it.contains(&address)));
    let passed =
        [home(libc::poll as *const () as usize)?.addr(), home(redirect as *const () as usize)?.addr()];
    let callers = stack.as_chunks::<WORD>().0.iter().map(|word| usize::from_ne_bytes(*word)).chain([counter]);
    let mut callers =
        callers.filter_map(home).filter(|it| !passed.contains(&it.addr()) && !is_systems(it)).peekable();
    Some(callers.peek().is_some() && callers.all(|it| is_pythons(it) && !it.name().contains("_ctypes")))
}

fn is_systems(library: &LoadedLibrary<'_>) -> bool {
    ["linux-vdso", "/ld-linux", "/libpthread"].iter().any(|name| library.name().contains(name))
}
