//! DAP's framing: a `Content-Length` header, a blank line, then JSON.

use std::io::{self, BufRead, Read, Write};

use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

/// The largest message from an editor.
pub const MAX_MESSAGE_BYTES: u64 = 4 << 20;
/// The most header text before one message.
pub const MAX_HEADER_BYTES: u64 = 4 << 10;

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Request {
    pub seq: i64,
    pub command: String,
    #[serde(default)]
    pub arguments: Value,
}

#[derive(Debug, PartialEq)]
pub enum Incoming {
    Request(Request),
    /// The frame was whole but held no request. This has as much of one as could be read, to answer it.
    Malformed(Request, String),
    End,
}

/// After an error, the start of the next message is unknown, so the conversation cannot go on.
pub fn read(input: &mut impl BufRead) -> io::Result<Incoming> {
    let Some(length) = read_headers(input)? else { return Ok(Incoming::End) };
    if length > MAX_MESSAGE_BYTES {
        return Err(invalid(format!("a message of {length} bytes is over the limit of {MAX_MESSAGE_BYTES}")));
    }
    let mut body = Vec::new();
    if input.take(length).read_to_end(&mut body)? as u64 != length {
        return Err(invalid("the input ended inside a message".into()));
    }
    Ok(match serde_json::from_slice(&body) {
        Ok(message) => request(message),
        Err(error) => Incoming::Malformed(Request::default(), format!("the message is not JSON: {error}")),
    })
}

fn request(message: Value) -> Incoming {
    let readable = Request {
        seq: message["seq"].as_i64().unwrap_or_default(),
        command: message["command"].as_str().unwrap_or_default().to_owned(),
        arguments: Value::Null,
    };
    if message["type"] != "request" {
        return Incoming::Malformed(readable, "the message's type is not \"request\"".into());
    }
    serde_json::from_value(message).map_or_else(
        |error| Incoming::Malformed(readable, format!("the message is not a request: {error}")),
        Incoming::Request,
    )
}

fn read_headers(input: &mut impl BufRead) -> io::Result<Option<u64>> {
    let mut headers = input.take(MAX_HEADER_BYTES);
    let mut length = None;
    loop {
        let mut line = String::new();
        headers.read_line(&mut line)?;
        if !line.ends_with('\n') {
            return match headers.limit() {
                MAX_HEADER_BYTES => Ok(None),
                0 => Err(invalid(format!("the headers are over the limit of {MAX_HEADER_BYTES} bytes"))),
                _ => Err(invalid("the input ended inside a header".into())),
            };
        }
        match line.split_once(':') {
            Some((name, value)) if name.eq_ignore_ascii_case("Content-Length") => {
                length = Some(value.trim().parse().map_err(|_| invalid(format!("bad header {line:?}")))?);
            }
            Some(_) => {}
            None if line.trim().is_empty() && length.is_some() => return Ok(length),
            None => return Err(invalid(format!("expected a Content-Length header, not {line:?}"))),
        }
    }
}

fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// The editor's end, for any thread to write to.
pub struct Editor {
    /// The output, and the last sequence number on it.
    output: Mutex<(Box<dyn Write + Send>, i64)>,
}

impl Editor {
    pub fn new(output: impl Write + Send + 'static) -> Self {
        Self { output: Mutex::new((Box::new(output), 0)) }
    }

    pub fn event(&self, event: &str, body: Value) {
        self.send(json!({"type": "event", "event": event, "body": body}));
    }

    /// `category` is `stdout`, `stderr`, `console` or `important`.
    pub fn output(&self, category: &str, text: &str) {
        self.event("output", json!({"category": category, "output": hopstep_frontend::printable(text)}));
    }

    pub fn respond(&self, request: &Request, outcome: anyhow::Result<Value>) {
        let mut response = json!({
            "type": "response", "request_seq": request.seq, "command": request.command, "success": outcome.is_ok(),
        });
        match outcome {
            Ok(Value::Null) => {}
            Ok(body) => response["body"] = body,
            Err(error) => {
                response["message"] = hopstep_frontend::printable(&format!("{error:#}")).into();
                response["body"] = json!({});
            }
        }
        self.send(response);
    }

    fn send(&self, mut message: Value) {
        let (output, seq) = &mut *self.output.lock();
        *seq += 1;
        message["seq"] = (*seq).into();
        let body = message.to_string();
        let frame = format!("Content-Length: {}\r\n\r\n{body}", body.len());
        // An editor that is gone also closes our input, which ends the adapter.
        let _ = output.write_all(frame.as_bytes()).and_then(|()| output.flush());
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn frame(body: &str) -> String {
        format!("Content-Length: {}\r\n\r\n{body}", body.len())
    }

    #[test]
    fn endless_or_oversized_input_is_refused_before_it_is_read() {
        let endless = read(&mut BufReader::new(io::repeat(b'a'))).unwrap_err();
        assert!(endless.to_string().contains("over the limit"));
        let oversized = read(&mut &b"Content-Length: 99999999999\r\n\r\n"[..]).unwrap_err();
        assert!(oversized.to_string().contains("over the limit"));
    }

    #[test]
    fn deep_nesting_is_malformed() {
        let deep = frame(&"[".repeat(100_000));
        assert!(matches!(read(&mut deep.as_bytes()).unwrap(), Incoming::Malformed(..)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_request_survives_any_chunking_and_any_junk_frame_before_it(
            junk in "\\PC{0,40}", seq: i64, command in "\\PC{0,20}", chunk in 1usize..40,
        ) {
            let body = json!({"type": "request", "seq": seq, "command": command}).to_string();
            let stream = frame(&junk) + &frame(&body);
            let mut input = BufReader::with_capacity(chunk, stream.as_bytes());
            prop_assert!(matches!(read(&mut input).unwrap(), Incoming::Malformed(..)));
            let expected = Request { seq, command, arguments: Value::Null };
            prop_assert_eq!(read(&mut input).unwrap(), Incoming::Request(expected));
            prop_assert_eq!(read(&mut input).unwrap(), Incoming::End);
        }

        #[test]
        fn a_stream_that_is_cut_short_is_an_error(cut in 1usize..60) {
            let stream = frame(r#"{"type": "request", "seq": 1, "command": "threads"}"#);
            prop_assert!(read(&mut &stream.as_bytes()[..cut]).is_err());
        }

        #[test]
        fn noise_is_never_a_request(noise in "(Content-Length:|[0-9 -]|\r\n|\\PC){0,30}") {
            prop_assert!(!matches!(read(&mut noise.as_bytes()), Ok(Incoming::Request(_))));
        }
    }
}
