//! The debugged script's input, when it shares a terminal with the prompt.
//!
//! A terminal gives a line to whichever reader came first. So the script reads a terminal of its own, which is fed only
//! while the debugger lends the real one. The real one takes on its modes meanwhile, and does the echo and the editing.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use nix::fcntl::OFlag;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::pty::{self, PtyMaster};
use nix::sys::termios::{LocalFlags, SetArg, SpecialCharacterIndices, Termios, tcgetattr, tcsetattr};
use nix::{libc, unistd};
use parking_lot::{Condvar, Mutex};

/// How soon it is noticed that the script has read a line.
const LOOK_AGAIN: Duration = Duration::from_millis(2);
/// A terminal's line is no longer.
const LINE_BYTES: usize = 4096;

pub struct Keyboard(Arc<Relay>);

struct Relay {
    master: PtyMaster,
    /// The script's side, opened so that a read never waits.
    slave: File,
    /// While the real terminal is lent: its modes from before.
    loan: Mutex<Option<Termios>>,
    lent: Condvar,
}

impl Keyboard {
    /// Also gives the script's standard input.
    pub(crate) fn open() -> io::Result<(Self, File)> {
        let master = pty::posix_openpt(OFlag::O_RDWR | OFlag::O_NOCTTY | OFlag::O_CLOEXEC)?;
        pty::grantpt(&master)?;
        pty::unlockpt(&master)?;
        let path = pty::ptsname_r(&master)?;
        let open = |flags| File::options().read(true).write(true).custom_flags(flags).open(&path);
        let (input, slave) = (open(libc::O_NOCTTY)?, open(libc::O_NOCTTY | libc::O_NONBLOCK)?);
        // With these two, the kernel passes input on as it is, and tells the master when the modes change.
        let mut modes = tcgetattr(io::stdin())?;
        modes.local_flags.insert(LocalFlags::EXTPROC);
        tcsetattr(&slave, SetArg::TCSANOW, &modes)?;
        let mut size = libc::winsize { ws_row: 0, ws_col: 0, ws_xpixel: 0, ws_ypixel: 0 };
        // SAFETY: each request takes a pointer to the type that it is given.
        unsafe {
            libc::ioctl(master.as_raw_fd(), libc::TIOCPKT, &1i32);
            libc::ioctl(libc::STDIN_FILENO, libc::TIOCGWINSZ, &mut size);
            libc::ioctl(master.as_raw_fd(), libc::TIOCSWINSZ, &size);
        }
        let relay = Arc::new(Relay { master, slave, loan: Mutex::default(), lent: Condvar::new() });
        let keyboard = Self(relay.clone());
        thread::spawn(move || relay.run());
        Ok((keyboard, input))
    }

    /// From now on, what is typed is the script's.
    pub fn lend(&self) {
        let mut loan = self.0.loan.lock();
        *loan = loan.take().or_else(|| tcgetattr(io::stdin()).ok());
        self.0.copy_modes();
        self.0.lent.notify_one();
    }

    /// Gives the line that was typed meanwhile, if the script has not read it. Later ones are still in the real terminal.
    pub fn take_back(&self) -> Option<String> {
        let mut loan = self.0.loan.lock();
        let _ = tcsetattr(io::stdin(), SetArg::TCSANOW, &loan.take()?);
        let mut line = [0; LINE_BYTES];
        let length = (&self.0.slave).read(&mut line).ok()?;
        line[..length].strip_suffix(b"\n").map(|line| String::from_utf8_lossy(line).into_owned())
    }
}

impl Drop for Keyboard {
    fn drop(&mut self) {
        self.take_back();
    }
}

impl Relay {
    fn run(&self) -> io::Result<()> {
        let stdin = io::stdin();
        loop {
            let mut loan = self.loan.lock();
            self.lent.wait_while(&mut loan, |loan| loan.is_none());
            self.hear_script()?;
            // One line at a time, so that the end of input comes alone, and what is typed ahead can be given back.
            let is_full = is_readable(&self.slave);
            if !is_full && is_readable(&stdin) {
                self.pass_on_line()?;
            }
            drop(loan);
            if is_full {
                thread::sleep(LOOK_AGAIN);
            } else {
                let mut both =
                    [self.master.as_fd(), stdin.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
                let _ = poll(&mut both, PollTimeout::NONE);
            }
        }
    }

    /// Takes what the script has written to its input, and the news of its modes.
    fn hear_script(&self) -> io::Result<()> {
        let mut packet = [0; LINE_BYTES];
        if is_readable(&self.master) {
            match unistd::read(&self.master, &mut packet)? {
                length @ 1.. if packet[0] == 0 => _ = unistd::write(io::stdout(), &packet[1..length]),
                _ => self.copy_modes(),
            }
        }
        Ok(())
    }

    fn copy_modes(&self) {
        if let Ok(mut modes) = tcgetattr(&self.slave) {
            modes.local_flags.remove(LocalFlags::EXTPROC);
            let _ = tcsetattr(io::stdin(), SetArg::TCSANOW, &modes);
        }
    }

    fn pass_on_line(&self) -> io::Result<()> {
        let mut line = [0; LINE_BYTES];
        match unistd::read(io::stdin(), &mut line) {
            Ok(length @ 1..) => (&self.master).write_all(&line[..length]),
            _ => {
                let end = tcgetattr(&self.slave)?.control_chars[SpecialCharacterIndices::VEOF as usize];
                (&self.master).write_all(&[end])
            }
        }
    }
}

fn is_readable(file: impl AsFd) -> bool {
    poll(&mut [PollFd::new(file.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
}
