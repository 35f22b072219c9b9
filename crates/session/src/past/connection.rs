//! The session's own client, which asks for tapes and owns their runs. Any number of threads can wait on it.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};

use hopstep_client::{Client, Delivery};
use hopstep_protocol::survey::{Response, Survey};
use hopstep_protocol::worker::{FromWorker, Reply, RequestId, ToWorker};
use hopstep_protocol::{GuestKind, Mint, Printed, Ticket};
use parking_lot::Mutex;

use crate::{Error, Options, Result};

pub(super) struct Connection {
    pub client: Client,
    pub mint: Mutex<Mint>,
    askers: Arc<Mutex<Askers>>,
}

#[derive(Default)]
struct Askers {
    waiting: HashMap<RequestId, mpsc::Sender<Reply>>,
    last: RequestId,
    is_closed: bool,
}

impl Askers {
    fn close(&mut self) {
        self.is_closed = true;
        self.waiting.clear();
    }
}

impl Connection {
    pub fn open(options: &Options, show: impl Fn(Printed) + Send + 'static) -> Result<Self> {
        let askers = Arc::<Mutex<Askers>>::default();
        let theirs = askers.clone();
        let deliver = move |delivery| match delivery {
            Delivery::Messages(messages) => messages.into_iter().for_each(|message| match message {
                ToWorker::Reply { request, reply, .. } => {
                    theirs.lock().waiting.remove(&request).map(|asker| asker.send(reply));
                }
                ToWorker::Print(printed) => show(printed),
                _ => {}
            }),
            Delivery::Unanswered(requests, _) => theirs.lock().waiting.retain(|it, _| !requests.contains(it)),
            Delivery::Failed(_) => theirs.lock().close(),
        };
        let kind = if options.tool { GuestKind::Tool } else { GuestKind::Client };
        let client = Client::connect_as(kind, &options.cluster, options.node.as_deref(), "", deliver)
            .map_err(|error| Error::Connect(error.to_string()))?;
        Ok(Self { mint: Mutex::new(client.mint()), client, askers })
    }

    pub fn ask(&self, message: impl FnOnce(RequestId) -> FromWorker) -> std::result::Result<Reply, String> {
        let (asker, reply) = mpsc::channel();
        let mut askers = self.askers.lock();
        askers.last += 1;
        let (request, is_open) = (askers.last, !askers.is_closed);
        askers.waiting.extend(is_open.then_some((request, asker)));
        drop(askers);
        self.client.send(message(request));
        reply.recv().map_err(|_| "the session's connection to the cluster has ended".into())
    }

    pub fn survey(&self, survey: Survey) -> std::result::Result<Vec<Response>, String> {
        match self.ask(|request| FromWorker::Survey {
            by: Ticket::CLIENT,
            request,
            survey: Box::new(survey),
        })? {
            Reply::Responses(responses) => Ok(responses),
            other => unreachable!("a survey was answered with {other:?}"),
        }
    }

    /// This ends its runs.
    pub fn close(&self) {
        self.askers.lock().close();
        self.client.send(FromWorker::Leave);
        self.client.close();
    }
}
