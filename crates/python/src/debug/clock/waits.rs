//! The interpreter's calls into libc that wait. One that runs out in real time, and not by the clock, is made again.
//!
//! Waits for sockets and pipes are left alone, as what is at their other end goes on through a pause.

use std::ffi::c_int;
use std::time::{Duration, Instant};

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::FromTracer;
use libc::{clockid_t, epoll_event, sem_t, timespec, timeval};
use parking_lot::Mutex;

use super::polls::{self, Rest};
use super::{CLOCKS, UNNOTICED, clock_of, is_own_thread, is_timed, lost_by, outside, tell, threads, ticket};

/// A clock that stands still would otherwise have a short wait spin.
const LEAST: Duration = Duration::from_millis(2);

pub(super) fn stand_in(name: &str) -> Option<*const ()> {
    Some(match name {
        "sem_wait" => sem_wait as _,
        "sem_timedwait" => sem_timedwait as _,
        "sem_clockwait" => sem_clockwait as _,
        "epoll_wait" => epoll_wait as _,
        "alarm" => alarm as _,
        "setitimer" => setitimer as _,
        _ => return None,
    })
}

pub(super) struct Wait {
    ticket: Ticket,
    began: Instant,
    length: Duration,
    left: Duration,
    lost_before: f64,
    put_off: f64,
    rest: Option<Rest>,
}

impl Wait {
    pub fn begin(ticket: Ticket, length: Duration, rest: Option<Rest>) -> Self {
        let (began, lost_before) = (Instant::now(), lost_by(ticket));
        Self { ticket, began, length, left: length, lost_before, put_off: 0.0, rest }
    }

    pub fn next_part(&self) -> Duration {
        if self.rest.is_some() { self.left.min(polls::TICK) } else { self.left }
    }

    /// A part has run out.
    pub fn goes_on(&mut self, is_put_off: impl FnOnce() -> bool) -> bool {
        let lost = ticket().map_or(0.0, |_| (lost_by(self.ticket) - self.lost_before).max(0.0));
        let is_put_off = lost > 1e-6 && is_put_off();
        if is_put_off {
            outside::note_put_off(lost - self.put_off);
            threads::catch_up(true);
            self.put_off = lost;
        }
        self.rest.iter().for_each(Rest::tick);
        let length = self.length.saturating_add(Duration::from_secs_f64(self.put_off));
        let left = length.saturating_sub(self.began.elapsed());
        self.left = if is_put_off { left.max(LEAST) } else { left };
        if left.is_zero() {
            note_sleep(self.ticket, length, self.began.elapsed());
        }
        !left.is_zero()
    }
}

/// A stall of the machine does not delay a wait that goes on past it.
fn note_sleep(ticket: Ticket, length: Duration, took: Duration) {
    if length > polls::TICK && hopstep_tracer::is_active() && is_own_thread() {
        tell(FromTracer::Slept { ticket, length, took });
    }
}

fn errno() -> c_int {
    std::io::Error::last_os_error().raw_os_error().unwrap_or_default()
}

#[derive(Clone, Copy, PartialEq)]
enum On {
    Lock,
    EventLoop,
}

/// Makes `call` with the time that is left, until it ends for another reason or the clock has run for `length`.
fn wait(on: On, length: Option<Duration>, mut call: impl FnMut(Option<Duration>) -> c_int) -> c_int {
    let Some(ticket) = ticket().filter(|_| length != Some(Duration::ZERO)) else { return call(length) };
    // The runtime hears when the task blocks, as it may otherwise work on while a future is held.
    let is_told = is_own_thread() && is_timed(ticket);
    if is_told {
        tell(FromTracer::Blocks(ticket));
    }
    outside::note_work(true);
    threads::catch_up(false);
    let began = Instant::now();
    let rest = if on == On::Lock { polls::rest_on_lock } else { polls::rest_of_event_loop };
    let mut timed = length.map(|length| Wait::begin(ticket, length, rest(ticket)));
    let (outcome, error, has_timed_out) = loop {
        let (outcome, error) = (call(timed.as_ref().map(Wait::next_part)), errno());
        let has_timed_out =
            if on == On::Lock { outcome < 0 && error == libc::ETIMEDOUT } else { outcome == 0 };
        let ends_a_poll = timed.as_ref().and_then(|it| it.rest.as_ref()).map(|it| it.is_timeout);
        // An event loop looks at the clock for itself.
        let is_put_off =
            || on == On::Lock && ends_a_poll.unwrap_or_else(|| is_own_thread() || threads::is_in_timeout());
        if !has_timed_out || !timed.as_mut().is_some_and(|it| it.goes_on(is_put_off)) {
            break (outcome, error, has_timed_out);
        }
    };
    let is_paused = clock_of(ticket).is_some_and(|clock| clock.is_paused);
    if on == On::EventLoop && has_timed_out && is_paused {
        threads::ask_in_wait("wakes_heartbeats");
    }
    // Its caller may go on to work out how much of its timeout is left.
    let has_lost_time = timed.is_some_and(|it| lost_by(ticket) - it.lost_before > UNNOTICED);
    if has_lost_time {
        CLOCKS.lock().entry(ticket).and_modify(|clock| clock.shown.is_shown = true);
    }
    let was_timeout = || has_lost_time && !has_timed_out && !is_own_thread() && threads::is_in_timeout();
    threads::catch_up(match on {
        On::Lock => length.is_none() || was_timeout(),
        On::EventLoop => {
            (is_paused || has_lost_time) && !is_own_thread() && threads::ask_in_wait("awaits_with_timeout")
        }
    });
    outside::note_work(on != On::Lock);
    if is_told && !has_timed_out {
        note_sleep(ticket, began.elapsed(), began.elapsed());
    }
    if is_told {
        tell(FromTracer::Wakes { ticket, has_timed_out });
    }
    // SAFETY: it is the calling thread's own.
    unsafe { *libc::__errno_location() = error };
    outcome
}

pub(super) fn read(clock: clockid_t) -> Duration {
    let mut time = timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it fills in a valid struct.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn of_millis(millis: c_int) -> Option<Duration> {
    millis.try_into().ok().map(Duration::from_millis)
}

fn millis(length: Option<Duration>) -> c_int {
    length.map_or(-1, |length| length.as_micros().div_ceil(1000).try_into().unwrap_or(c_int::MAX))
}

fn of_timeval(time: &timeval) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000)
}

fn to_timeval(length: Duration) -> timeval {
    timeval { tv_sec: length.as_secs() as _, tv_usec: length.subsec_micros().into() }
}

unsafe extern "C" fn sem_wait(semaphore: *mut sem_t) -> c_int {
    // SAFETY: it is the caller's argument.
    wait(On::Lock, None, |_| unsafe { libc::sem_wait(semaphore) })
}

fn wait_until(clock: clockid_t, end: &timespec, call: impl Fn(&timespec) -> c_int) -> c_int {
    let length = Duration::new(end.tv_sec.max(0) as u64, end.tv_nsec as u32).saturating_sub(read(clock));
    wait(On::Lock, Some(length), |left| {
        let end = read(clock) + left.unwrap_or_default();
        call(&timespec { tv_sec: end.as_secs() as _, tv_nsec: end.subsec_nanos().into() })
    })
}

unsafe extern "C" fn sem_timedwait(semaphore: *mut sem_t, end: &timespec) -> c_int {
    // SAFETY: it is the caller's argument.
    wait_until(libc::CLOCK_REALTIME, end, |end| unsafe { libc::sem_timedwait(semaphore, end) })
}

unsafe extern "C" fn sem_clockwait(semaphore: *mut sem_t, clock: clockid_t, end: &timespec) -> c_int {
    type Original = unsafe extern "C" fn(*mut sem_t, clockid_t, &timespec) -> c_int;
    // SAFETY: the interpreter imports it, so this libc has it. An older one must still load this module.
    static ORIGINAL: std::sync::LazyLock<Original> = std::sync::LazyLock::new(|| unsafe {
        std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"sem_clockwait".as_ptr()))
    });
    // SAFETY: they are the caller's arguments.
    wait_until(clock, end, |end| unsafe { ORIGINAL(semaphore, clock, end) })
}

unsafe extern "C" fn epoll_wait(
    epoll: c_int,
    events: *mut epoll_event,
    most: c_int,
    timeout: c_int,
) -> c_int {
    // SAFETY: they are the caller's arguments.
    wait(On::EventLoop, of_millis(timeout), |left| unsafe {
        libc::epoll_wait(epoll, events, most, millis(left))
    })
}

static HELD_SINCE: Mutex<Option<Instant>> = Mutex::new(None);

/// An alarm that is set during a pause is held too.
fn set_alarm<T>(call: impl FnOnce() -> T) -> T {
    if !super::is_armed() || HELD_SINCE.lock().is_none() {
        return call();
    }
    hold_alarm(false);
    let outcome = call();
    hold_alarm(true);
    outcome
}

extern "C" fn alarm(seconds: libc::c_uint) -> libc::c_uint {
    // SAFETY: it takes a number.
    set_alarm(|| unsafe { libc::alarm(seconds) })
}

unsafe extern "C" fn setitimer(
    which: c_int,
    new: *const libc::itimerval,
    old: *mut libc::itimerval,
) -> c_int {
    // SAFETY: they are the caller's arguments.
    set_alarm(|| unsafe { libc::syscall(libc::SYS_setitimer, which, new, old) as c_int })
}

/// Stops or restarts a `signal.alarm`. It is moved far off and not removed, so the task can still cancel or replace it.
pub(super) fn hold_alarm(is_held: bool) {
    const FAR: Duration = Duration::from_secs(1 << 30);
    let mut since = HELD_SINCE.lock();
    if since.is_some() == is_held {
        return;
    }
    let held_for = std::mem::replace(&mut *since, is_held.then(Instant::now)).map(|since| since.elapsed());
    let mut alarm =
        libc::itimerval { it_interval: to_timeval(Duration::ZERO), it_value: to_timeval(Duration::ZERO) };
    // SAFETY: it fills in a valid struct.
    unsafe { libc::syscall(libc::SYS_getitimer, libc::ITIMER_REAL, &raw mut alarm) };
    let left = of_timeval(&alarm.it_value);
    alarm.it_value = to_timeval(match held_for {
        // One that repeats is a heartbeat.
        None if !left.is_zero() && of_timeval(&alarm.it_interval).is_zero() => left + FAR,
        Some(held_for) if left > FAR / 2 => (left + held_for).saturating_sub(FAR).max(LEAST),
        _ => return,
    });
    // SAFETY: it reads a valid struct.
    unsafe { libc::syscall(libc::SYS_setitimer, libc::ITIMER_REAL, &raw const alarm, 0usize) };
}
