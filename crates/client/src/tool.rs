//! A client for the `hopstep` command, which has no Python and asks one thing at a time.

use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use hopstep_protocol::survey::{Response, Survey};
use hopstep_protocol::worker::{FromWorker, Reply, RequestId, ToWorker, Waiting};
use hopstep_protocol::{GuestKind, JobId, Mint, Printed, Stream, Ticket};

use crate::{Client, Delivery, Error, Surveyor};

pub struct Tool {
    client: Client,
    pub mint: Mint,
    deliveries: Receiver<Delivery>,
    last_request: RequestId,
    show: Box<dyn Fn(Printed) + Send>,
}

impl Tool {
    pub fn connect(cluster_file: &Path) -> Result<Self, Error> {
        Self::connect_as(GuestKind::Tool, cluster_file, drop)
    }

    /// One that launches tasks must be a `GuestKind::Client`. `show` gets their printing while it waits.
    pub fn connect_as(
        kind: GuestKind,
        cluster_file: &Path,
        show: impl Fn(Printed) + Send + 'static,
    ) -> Result<Self, Error> {
        let (sender, deliveries) = mpsc::channel();
        let deliver = move |delivery| drop(sender.send(delivery));
        let client = Client::connect_as(kind, cluster_file, None, "", deliver)?;
        Ok(Self { mint: client.mint(), client, deliveries, last_request: 0, show: Box::new(show) })
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn ask(&mut self, message: impl FnOnce(RequestId) -> FromWorker) -> Result<Reply, Error> {
        self.last_request += 1;
        self.client.send(message(self.last_request));
        for delivery in &self.deliveries {
            let messages = match delivery {
                Delivery::Messages(messages) => messages,
                Delivery::Unanswered(_, why) | Delivery::Failed(why) => return Err(Error::Failed(why)),
            };
            for message in messages {
                match message {
                    ToWorker::Reply { request, reply, .. } if request == self.last_request => {
                        return Ok(reply);
                    }
                    ToWorker::Print(printed) if printed.stream != Stream::Record => (self.show)(printed),
                    _ => {}
                }
            }
        }
        Err(Error::Failed("the connection has ended".into()))
    }
}

impl Surveyor for Tool {
    type Error = Error;

    fn survey(&mut self, survey: Survey) -> Result<Vec<Response>, Error> {
        let survey = Box::new(survey);
        match self.ask(|request| FromWorker::Survey { by: Ticket::CLIENT, request, survey })? {
            Reply::Responses(responses) => Ok(responses),
            other => unreachable!("a survey was answered with {other:?}"),
        }
    }

    #[cfg(feature = "debugger")]
    fn run(
        &mut self,
        call: hopstep_protocol::survey::FailedCall,
    ) -> Result<hopstep_protocol::Outcome, Error> {
        let (replay, tool) =
            (crate::replay::Replay::new(call, &mut self.mint), std::cell::RefCell::new(self));
        let get =
            |id| tool.borrow_mut().ask(|it| FromWorker::Get(Waiting::aside(Ticket::CLIENT, it, id, None)));
        replay.run(|message| tool.borrow().client.send(message), get)
    }

    fn with_job_open<T>(&mut self, job: JobId, ask: impl FnOnce(&mut Self) -> T) -> T {
        self.client.note(FromWorker::OpenJob(job));
        let answer = ask(self);
        self.client.note(FromWorker::Release(job.result()));
        answer
    }

    fn poll_result(&mut self, job: JobId, after: Duration) -> Result<bool, Error> {
        std::thread::sleep(after);
        let wait = |request| FromWorker::Wait {
            waiting: Waiting::aside(Ticket::CLIENT, request, job.result(), Some(Duration::ZERO)),
            count: 1,
        };
        let reply = self.ask(wait)?;
        Ok(matches!(reply, Reply::Ready(ready) if !ready.is_empty()))
    }
}
