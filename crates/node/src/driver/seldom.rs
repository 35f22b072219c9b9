//! Sources that are seldom ready have a waker of their own, so that a turn reads one flag in place of polling each.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};

/// For one task only.
#[derive(Default)]
pub struct Seldom(Arc<Flag>);

#[derive(Default)]
struct Flag {
    is_quiet: AtomicBool,
    task: OnceLock<Waker>,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.is_quiet.store(false, SeqCst);
        self.task.get().into_iter().for_each(Waker::wake_by_ref);
    }
}

impl Seldom {
    /// The waker with which to poll every source until it is pending, if any may be ready.
    #[inline]
    pub fn news(&self, context: &Context) -> Option<Waker> {
        (!self.0.is_quiet.load(SeqCst)).then(|| {
            self.0.task.get_or_init(|| context.waker().clone());
            self.0.is_quiet.store(true, SeqCst);
            self.0.clone().into()
        })
    }

    /// For a source that has yet to be polled.
    pub fn wake(&self) {
        self.0.clone().wake();
    }
}

/// Polls `future` only when it has been woken.
pub async fn when_woken<T>(future: impl Future<Output = T>) -> T {
    let (mut future, seldom) = (pin!(future), Seldom::default());
    poll_fn(|context| match seldom.news(context) {
        Some(waker) => future.as_mut().poll(&mut Context::from_waker(&waker)),
        None => Poll::Pending,
    })
    .await
}
