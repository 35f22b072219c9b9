//! Pointing a loaded library's imports of the C library's functions elsewhere, as the dynamic linker would have.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use libc::{Elf64_Phdr, Elf64_Sym, dl_phdr_info};

const DT_PLTRELSZ: u64 = 2;
const DT_STRTAB: u64 = 5;
const DT_SYMTAB: u64 = 6;
const DT_RELA: u64 = 7;
const DT_RELASZ: u64 = 8;
const DT_JMPREL: u64 = 23;
const DT_RELACOUNT: u64 = 0x6fff_fff9;
/// The kinds of relocation that store a symbol's address. The first is for calls, and may be bound lazily.
const KINDS: [u64; 3] = if cfg!(target_arch = "aarch64") { [1026, 1025, 257] } else { [7, 6, 1] };

#[repr(C)]
struct Relocation {
    offset: usize,
    info: u64,
    addend: i64,
}

/// What takes an import's place.
pub struct Detour {
    pub to: usize,
    /// Where that goes on to, or 0 until a library imports it.
    pub real: &'static AtomicUsize,
}

pub struct Library {
    name: CString,
    base: usize,
    headers: Vec<Elf64_Phdr>,
}

/// The libraries that have been given out.
pub struct Seen {
    loads: u64,
    unloads: u64,
    bases: BTreeSet<usize>,
}

impl Seen {
    pub const fn new() -> Self {
        Self { loads: 0, unloads: 0, bases: BTreeSet::new() }
    }

    pub fn take_new(&mut self) -> Vec<Library> {
        type Search<'a> = (&'a mut Seen, Vec<Library>, u64);
        unsafe extern "C" fn visit(info: *mut dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
            // SAFETY: the linker passes its own record, and the argument that is given below.
            let (info, (seen, new, loads)) = unsafe { (&*info, &mut *search.cast::<Search<'_>>()) };
            if info.dlpi_adds == *loads {
                return 1;
            }
            seen.loads = info.dlpi_adds;
            if std::mem::replace(&mut seen.unloads, info.dlpi_subs) != info.dlpi_subs {
                seen.bases.clear();
            }
            if seen.bases.insert(info.dlpi_addr as usize) {
                // SAFETY: both stay while the linker's lock is held.
                let (name, headers) = unsafe {
                    let headers = std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into());
                    (CStr::from_ptr(info.dlpi_name).to_owned(), headers.to_vec())
                };
                new.push(Library { name, base: info.dlpi_addr as usize, headers });
            }
            0
        }
        let loads = self.loads;
        let mut search: Search<'_> = (self, Vec::new(), loads);
        // SAFETY: `search` outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
        search.1
    }
}

impl Library {
    fn segments(&self, kind: u32, flags: u32) -> impl Iterator<Item = Range<usize>> {
        let headers = self.headers.iter().filter(move |it| it.p_type == kind && it.p_flags & flags == flags);
        headers.map(|it| self.base + it.p_vaddr as usize..self.base + (it.p_vaddr + it.p_memsz) as usize)
    }

    pub fn contains(&self, address: usize) -> bool {
        self.segments(libc::PT_LOAD, 0).any(|it| it.contains(&address))
    }

    /// Says whether it has changed any import.
    pub fn redirect(&self, detour_for: impl Fn(&[u8]) -> Option<Detour>) -> bool {
        let name = if self.name.is_empty() { std::ptr::null() } else { self.name.as_ptr() };
        // SAFETY: it loads nothing. It waits for a thread that is still linking the library, and keeps it mapped.
        let handle = unsafe { libc::dlopen(name, libc::RTLD_NOLOAD | libc::RTLD_LAZY) };
        if handle.is_null() {
            return false;
        }
        let mut changes = Vec::new();
        // SAFETY: the handle keeps the library.
        for (slot, name, is_call) in unsafe { self.imports() } {
            let Some(Detour { to, real }) = detour_for(name.to_bytes()) else { continue };
            let found = self.resolve(handle, name);
            _ = real.compare_exchange(0, found, Relaxed, Relaxed);
            let now = slot.load(Relaxed);
            let is_unbound = is_call && self.contains(now);
            if found != 0 && found == real.load(Relaxed) && (now == found || is_unbound) {
                changes.push((slot, to));
            }
        }
        let page = !(rustix::param::page_size() - 1);
        let sealed = self.segments(libc::PT_GNU_RELRO, 0).next().map(|it| it.start & page..it.end & page);
        let protect = |access| {
            // SAFETY: these are the pages that the linker made read-only once it had filled them.
            sealed.iter().all(|it| unsafe { libc::mprotect(it.start as _, it.len(), access) } == 0)
        };
        if !changes.is_empty() && protect(libc::PROT_READ | libc::PROT_WRITE) {
            changes.iter().for_each(|(slot, to)| slot.store(*to, Relaxed));
            protect(libc::PROT_READ);
        }
        // SAFETY: it is the handle from above. No error of these calls is left for the program to read.
        unsafe { (libc::dlclose(handle), libc::dlerror()) };
        !changes.is_empty()
    }

    /// As the linker would, or 0 for a stub in the program itself, which would lead back to the detour.
    fn resolve(&self, handle: *mut c_void, name: &CStr) -> usize {
        // SAFETY: the handle is open, and zeroes are a valid `Dl_info`.
        unsafe {
            let found = [libc::RTLD_DEFAULT, handle].map(|it| libc::dlsym(it, name.as_ptr()));
            let Some(found) = found.into_iter().find(|it| !it.is_null()) else { return 0 };
            let home = |address| {
                let mut info = std::mem::zeroed::<libc::Dl_info>();
                libc::dladdr(address, &mut info);
                info.dli_fbase
            };
            static PROGRAM: AtomicUsize = AtomicUsize::new(0);
            if PROGRAM.load(Relaxed) == 0 {
                PROGRAM.store(home(libc::getauxval(libc::AT_PHDR) as _).addr(), Relaxed);
            }
            if home(found).addr() == PROGRAM.load(Relaxed) { 0 } else { found.addr() }
        }
    }

    /// Each writable place that holds an imported symbol's address, the symbol, and whether the place is for calls.
    ///
    /// # Safety
    ///
    /// The library must be linked, and stay loaded.
    unsafe fn imports(&self) -> impl Iterator<Item = (&AtomicUsize, &CStr, bool)> {
        let entries = self.segments(libc::PT_DYNAMIC, 0).next().map_or(&[][..], |it| {
            // SAFETY: the segment is an array of tags and values.
            unsafe { std::slice::from_raw_parts(it.start as *const [u64; 2], it.len() / 16) }
        });
        let value = |tag| {
            entries.iter().take_while(|it| it[0] != 0).find(|it| it[0] == tag).map_or(0, |it| it[1] as usize)
        };
        // The linker adds the base only where the segment is writable.
        let address = |tag| if self.contains(value(tag)) { value(tag) } else { self.base + value(tag) };
        let table = |start, size| match value(size) / size_of::<Relocation>() {
            0 => &[][..],
            // SAFETY: the linker has read the same table.
            count => unsafe { std::slice::from_raw_parts(address(start) as *const Relocation, count) },
        };
        let (symbols, names) = (address(DT_SYMTAB) as *const Elf64_Sym, address(DT_STRTAB) as *const c_char);
        let named = table(DT_RELA, DT_RELASZ).iter().skip(value(DT_RELACOUNT));
        named.chain(table(DT_JMPREL, DT_PLTRELSZ)).filter_map(move |it| {
            let (kind, slot) = (it.info & 0xffff_ffff, self.base + it.offset);
            // SAFETY: the linker has read the same symbol.
            let symbol = KINDS.contains(&kind).then(|| unsafe { &*symbols.add((it.info >> 32) as usize) })?;
            let is_fit = symbol.st_shndx == 0 && it.addend == 0 && slot.is_multiple_of(align_of::<usize>());
            (is_fit && self.segments(libc::PT_LOAD, libc::PF_W).any(|it| it.contains(&slot))).then(|| {
                // SAFETY: the place is aligned and in the library, and the name is a C string of its table.
                let (slot, name) = unsafe {
                    (AtomicUsize::from_ptr(slot as _), CStr::from_ptr(names.add(symbol.st_name as usize)))
                };
                (slot, name, kind == KINDS[0])
            })
        })
    }
}
