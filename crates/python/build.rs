//! Has the linker put the code that a cluster runs together, apart from the debugger's and the rest.
//!
//! The functions are listed in `layout.txt`. One that is missing, or has been renamed, only stays where it was.

use std::path::Path;
use std::{env, fs};

const LAYOUT: &str = include_str!("layout.txt");

fn main() {
    println!("cargo::rerun-if-changed=layout.txt");
    let setting = |name| env::var(name).unwrap_or_default();
    // lld and GNU ld know `INSERT`. A linker that the user has chosen, such as mold or gold, may not.
    let has_own_linker = !setting("RUSTC_LINKER").is_empty()
        || ["fuse-ld", "ld-path", "linker"].iter().any(|it| setting("CARGO_ENCODED_RUSTFLAGS").contains(it));
    if setting("PROFILE") != "release" || setting("CARGO_CFG_TARGET_OS") != "linux" || has_own_linker {
        return;
    }
    let (code, tables) = (inputs(&[".text.", ".text.hot.", ".text.unlikely."]), inputs(&[".rodata."]));
    // Profilers look for code only in a section that is called `.text`. Plain `.text` inputs are assembly: TLS.
    let script = format!(
        "SECTIONS {{ .text : {{ {code} *(.text.hot.*) *(.text) *(.text.*) }} }} INSERT AFTER .init;\n\
         SECTIONS {{ .rodata.used : {{ {tables} }} }} INSERT AFTER .rodata;\n"
    );
    let path = Path::new(&setting("OUT_DIR")).join("layout.ld");
    fs::write(&path, script).expect("the build's folder is writable");
    println!("cargo::rustc-cdylib-link-arg=-T{}", path.display());
}

/// The linker's patterns for the listed functions' sections. A group's first word is its crate, or `*` for any.
fn inputs(prefixes: &[&str]) -> String {
    let group_inputs = |group: &str| {
        let (head, names) = group.split_once('\n')?;
        let files = match head.split_once(' ')?.0 {
            "*" => "*".to_owned(),
            name => format!("*.{name}.*-cgu.*"),
        };
        let sections = |name| prefixes.iter().map(move |prefix| format!("{prefix}{name}\n"));
        Some(format!("{files}({})\n", names.lines().flat_map(sections).collect::<String>()))
    };
    LAYOUT.split("\n\n").skip(1).filter_map(group_inputs).collect()
}
