//! All that depends on the processor. Only x86-64 has a fence.

pub use this_processor::*;

#[cfg(target_arch = "x86_64")]
mod this_processor {
    use std::mem::offset_of;

    use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, user_regs_struct};

    pub const IS_KNOWN: bool = true;
    /// `AUDIT_ARCH_X86_64`. A 32-bit program's calls have other numbers.
    pub const ARCHITECTURE: u32 = 0xc000_003e;
    /// The code by which libc returns from a signal's handler is no longer than this.
    pub const RESTORER_BYTES: usize = 10;
    const SYSCALL_BYTES: i64 = 2;

    /// A register's place for `PTRACE_POKEUSER`, and its new value.
    pub type Change = (usize, u64);

    /// At a call's entry, these make it return that, and do nothing.
    pub fn to_skip(result: i64) -> Vec<Change> {
        vec![
            (offset_of!(user_regs_struct, orig_rax), u64::MAX),
            (offset_of!(user_regs_struct, rax), result as u64),
        ]
    }

    /// At the entry of an open, these give it other flags.
    pub fn to_open_with(number: i64, args: [u64; 6], flags: i32) -> Vec<Change> {
        let (second, third) = (offset_of!(user_regs_struct, rsi), offset_of!(user_regs_struct, rdx));
        match number {
            libc::SYS_creat => vec![
                (offset_of!(user_regs_struct, orig_rax), libc::SYS_open as u64),
                (second, flags as u64),
                (third, args[1]),
            ],
            libc::SYS_open => vec![(second, flags as u64)],
            _ => vec![(third, flags as u64)],
        }
    }

    /// At its exit, these put back what [`to_open_with`] has changed, as compilers count on that.
    pub fn to_restore(args: [u64; 6]) -> Vec<Change> {
        vec![(offset_of!(user_regs_struct, rsi), args[1]), (offset_of!(user_regs_struct, rdx), args[2])]
    }

    /// The call that has raised `SIGSYS`.
    pub fn trapped(context: &libc::ucontext_t) -> (i64, [u64; 6]) {
        let registers = &context.uc_mcontext.gregs;
        let args = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9];
        (registers[REG_RAX as usize], args.map(|it| registers[it as usize] as u64))
    }

    pub fn set_result(context: &mut libc::ucontext_t, result: i64) {
        context.uc_mcontext.gregs[REG_RAX as usize] = result;
    }

    pub fn call_again(context: &mut libc::ucontext_t) {
        context.uc_mcontext.gregs[REG_RIP as usize] -= SYSCALL_BYTES;
    }
}

#[cfg(not(target_arch = "x86_64"))]
mod this_processor {
    pub const IS_KNOWN: bool = false;
    pub const ARCHITECTURE: u32 = 0;
    pub const RESTORER_BYTES: usize = 0;

    pub type Change = (usize, u64);

    pub fn to_skip(_: i64) -> Vec<Change> {
        unreachable!("nothing is traced")
    }

    pub fn to_open_with(_: i64, _: [u64; 6], _: i32) -> Vec<Change> {
        unreachable!("nothing is traced")
    }

    pub fn to_restore(_: [u64; 6]) -> Vec<Change> {
        unreachable!("nothing is traced")
    }

    pub fn trapped(_: &libc::ucontext_t) -> (i64, [u64; 6]) {
        unreachable!("no tripwire is set")
    }

    pub fn set_result(_: &mut libc::ucontext_t, _: i64) {}

    pub fn call_again(_: &mut libc::ucontext_t) {}
}
