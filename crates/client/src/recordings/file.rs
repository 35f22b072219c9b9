//! A kept job: a line that names the format, its version, a checksum, and then a `Recording`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use hopstep_protocol::tapes::Recording;
use hopstep_protocol::{BlobId, Labels, wire};
use serde::{Deserialize, Serialize, Serializer};

const MAGIC: &[u8] = b"hopstep job\n";
const VERSION: u32 = 2;

/// Where version 1 has no labels. It is read from no bytes, and written as an empty set.
#[derive(Deserialize)]
struct NoLabels;

impl Serialize for NoLabels {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Labels::NONE.serialize(to)
    }
}

fn encode(recording: &Recording) -> [Vec<u8>; 2] {
    let body = wire::encode_one(recording);
    [[MAGIC, &VERSION.to_le_bytes(), &BlobId::of(&body).0].concat(), body]
}

fn decode(mut file: impl Read) -> io::Result<Recording> {
    let refusal = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
    let (damaged, mut bytes) = (|| refusal("it is damaged"), Vec::new());
    file.by_ref().take(MAGIC.len() as u64).read_to_end(&mut bytes)?;
    if std::mem::take(&mut bytes) != MAGIC {
        return Err(refusal("it is not a kept job, or it is damaged"));
    }
    file.read_to_end(&mut bytes)?;
    let (version, rest) = bytes.split_first_chunk().ok_or_else(damaged)?;
    let version = u32::from_le_bytes(*version);
    if !(1..=VERSION).contains(&version) {
        let why = format!("it is damaged, or a later release has written it in format {version}");
        return Err(refusal(&why));
    }
    let checked = rest.split_first_chunk().filter(|(sum, body)| BlobId::of(body).0 == **sum);
    let body = checked.ok_or_else(damaged)?.1;
    let recording = match version {
        1 => wire::decode_one::<Recording<NoLabels>>(body)
            .and_then(|it| wire::decode_one(&wire::encode_one(&it))),
        _ => wire::decode_one(body),
    };
    recording.map_err(|_| damaged())
}

/// Only its owner may read the file. It appears whole, or not at all.
pub fn write(path: &Path, recording: &Recording) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    if path.metadata().is_ok_and(|found| !found.is_file()) {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a plain file"));
    }
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    encode(recording).iter().try_for_each(|part| file.write_all(part))?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

pub fn read(path: &Path) -> io::Result<Recording> {
    decode(File::open(path)?)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hopstep_protocol::tapes::{Entry, Row, Tape};
    use hopstep_protocol::{Blob, Failure, Function, JobId, Outcome, Payload, TaskId};

    use super::*;

    fn sample() -> Recording {
        let (task, code) = (TaskId { origin: 1, serial: 2 }, BlobId([3; 16]));
        let (id, times) = (task.result(1), [Duration::new(4, 5), Duration::new(6, 7)]);
        let payload = Payload { bytes: "pickle".into(), refs: vec![id] };
        let outcomes = vec![
            Outcome::Value(payload.clone()),
            Outcome::Raised(payload.clone()),
            Outcome::Failed(Failure::Late, "why".into()),
        ];
        let entries = [
            Entry::Float(0.5),
            Entry::Int(-8),
            Entry::Bytes(b"a"),
            Entry::Pickle(b"b"),
            Entry::Id(task),
            Entry::Got(outcomes.clone().into()),
            Entry::Ready(vec![9].into()),
            Entry::TimedOut,
            Entry::Saved(Ok(())),
            Entry::SavedAsShared,
            Entry::Nodes(vec!["n1".into()].into()),
            Entry::Made { function: "quote", pickle: b"c", deps: vec![id].into() },
        ];
        let row = Row {
            task,
            job: JobId(id.0),
            depth: 10,
            parent: Some(hopstep_protocol::wire::decode_one(&[11; 8]).unwrap()),
            minted: Some((task, 12)),
            launches: 13,
            user: "ada".into(),
            function: "price".into(),
            args: "1".into(),
            outcome: Ok("2".into()),
            attempt: 14,
            node: "n2".into(),
            pid: Some(15),
            times: Some(times),
            ages: times,
            labels: Labels::new([("order", "O-17")]).unwrap(),
        };
        let values = [(id, outcomes[0].clone())];
        let tape = Tape {
            row,
            is_whole: true,
            code,
            function: Function { group: code, index: 16 },
            name: Some("name".into()),
            env: [("A".into(), "b".into())].into(),
            trace: [("baggage".into(), "c=d".into())].into(),
            milli_cpus: 17,
            returns: 18,
            args: payload,
            deps: values.to_vec(),
            script: wire::encode_one(&entries).into(),
            outcomes,
        };
        let blob = Blob { id: code, functions: vec!["price".into()], bytes: "code".into() };
        Recording { tapes: vec![tape], blobs: [(code, blob)].into(), values: values.into() }
    }

    /// If this fails, users' files no longer open: keep the old types for this version, and raise it.
    #[test]
    fn the_bytes_of_the_format_are_pinned() {
        assert_eq!(BlobId::of(&encode(&sample()).concat()).to_string(), "0eafbb7b2fbbd2512b7868c1c3301202");
    }

    #[test]
    fn version_1_opens_with_no_labels() {
        let (mut recording, mut body) = (sample(), encode(&sample())[1].clone());
        let labels = wire::encode_one(&std::mem::take(&mut recording.tapes[0].row.labels));
        let at = body.windows(labels.len()).position(|it| it == labels).unwrap();
        body.drain(at..at + labels.len());
        let file = [MAGIC, &1_u32.to_le_bytes(), &BlobId::of(&body).0, &body].concat();
        assert_eq!(BlobId::of(&file).to_string(), "d7c449035258f7d864deb2f2a94e4a21");
        assert_eq!(decode(&file[..]).unwrap(), recording);
    }

    #[test]
    fn any_flipped_bit_and_any_other_length_is_refused() {
        let whole = encode(&sample()).concat();
        assert_eq!(decode(&whole[..]).unwrap(), sample());
        assert!(decode(&[&whole[..], b"\0"].concat()[..]).is_err());
        for index in 0..whole.len() {
            assert!(decode(&whole[..index]).is_err());
            for bit in 0..8 {
                let mut flipped = whole.clone();
                flipped[index] ^= 1 << bit;
                assert!(decode(&flipped[..]).unwrap_err().to_string().contains("damaged"));
            }
        }
    }
}
