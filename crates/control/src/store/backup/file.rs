//! A backup's file: a line of text, and then frames.
//!
//! A frame is a little-endian `u32` length, that many bytes, and the XXH3-128 of all the lengths and bytes so far. The first
//! holds the stored format's number, each later one a `Chunk`, and the last an empty `Chunk`.

use std::fmt;
use std::io::{self, Read, Write};

use xxhash_rust::xxh3::Xxh3;

use crate::store::{Chunk, FORMAT, Fallible, decode, encode, jobs};

const HEADING: &[u8; 15] = b"hopstep backup\n";
const MAX_FRAME_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    results: usize,
    unfinished: usize,
}

impl Contents {
    fn add(&mut self, chunk: &Chunk) {
        self.results += chunk.iter().filter(|(key, _)| jobs::is_key_of_finished(key)).count();
        self.unfinished += chunk.iter().filter(|(key, _)| jobs::is_key_of_unfinished(key)).count();
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (&Self { results, unfinished }, s) = (self, |count| if count == 1 { "" } else { "s" });
        write!(f, "{results} result{} and {unfinished} unfinished job{}", s(results), s(unfinished))
    }
}

pub struct BackupWriter<W> {
    file: W,
    hash: Xxh3,
}

impl<W: Write> BackupWriter<W> {
    pub fn new(mut file: W) -> io::Result<Self> {
        file.write_all(HEADING)?;
        let mut writer = Self { file, hash: Xxh3::new() };
        writer.frame(&FORMAT).map(|()| writer)
    }

    /// An empty chunk ends the file.
    pub fn write(&mut self, chunk: &Chunk) -> io::Result<()> {
        self.frame(chunk)
    }

    fn frame(&mut self, content: &impl serde::Serialize) -> io::Result<()> {
        let bytes = encode(content).map_err(io::Error::other)?;
        for part in [&(bytes.len() as u32).to_le_bytes()[..], &bytes] {
            self.hash.update(part);
            self.file.write_all(part)?;
        }
        self.file.write_all(&self.hash.digest128().to_le_bytes())
    }
}

/// It hands out nothing that it has not checked.
pub struct BackupReader<R> {
    file: R,
    hash: Xxh3,
    pub(super) contents: Contents,
}

impl<R: Read> BackupReader<R> {
    /// Whether the file begins as a backup does.
    pub fn recognises(file: R) -> io::Result<bool> {
        let mut heading = Vec::new();
        file.take(HEADING.len() as u64).read_to_end(&mut heading).map(|_| heading == HEADING)
    }

    pub fn check(file: R) -> io::Result<Contents> {
        let read_all = || -> Fallible<_> {
            let mut reader = Self::new(file)?;
            while !reader.next_chunk()?.is_empty() {}
            Ok(reader.contents)
        };
        read_all().map_err(io::Error::other)
    }

    pub(super) fn new(mut file: R) -> Fallible<Self> {
        if !BackupReader::recognises(&mut file)? {
            return Err("it is damaged, or `hopstep backup` did not write it".into());
        }
        let mut reader = Self { file, hash: Xxh3::new(), contents: Contents::default() };
        match decode::<u32>(&reader.frame()?)? {
            ..=FORMAT => Ok(reader),
            later => {
                Err(format!("it has format {later}, and this release knows {FORMAT}: upgrade hopstep").into())
            }
        }
    }

    /// Empty at the end.
    pub(in crate::store) fn next_chunk(&mut self) -> Fallible<Chunk> {
        let chunk: Chunk = decode(&self.frame()?)?;
        if chunk.is_empty() && self.file.read(&mut [0])? > 0 {
            return Err("it is damaged: something follows its end".into());
        }
        self.contents.add(&chunk);
        Ok(chunk)
    }

    fn frame(&mut self) -> Fallible<Vec<u8>> {
        let (mut length, mut hash) = ([0; 4], [0; 16]);
        self.fill(&mut length)?;
        let mut bytes = vec![0; (u32::from_le_bytes(length) as usize).min(MAX_FRAME_BYTES)];
        self.fill(&mut bytes)?;
        self.fill(&mut hash)?;
        self.hash.update(&length);
        self.hash.update(&bytes);
        if self.hash.digest128().to_le_bytes() != hash {
            return Err("it is damaged: its bytes are not those that were written".into());
        }
        Ok(bytes)
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Fallible<()> {
        self.file.read_exact(bytes).map_err(|why| match why.kind() {
            io::ErrorKind::UnexpectedEof => "it is damaged: it ends too soon".into(),
            _ => why.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(format: u32, chunks: &[Chunk]) -> Vec<u8> {
        let mut writer = BackupWriter { file: HEADING.to_vec(), hash: Xxh3::new() };
        writer.frame(&format).unwrap();
        chunks.iter().for_each(|chunk| writer.write(chunk).unwrap());
        writer.file
    }

    fn refusal(file: &[u8]) -> String {
        BackupReader::check(file).unwrap_err().to_string()
    }

    #[test]
    fn any_flipped_bit_cut_addition_or_lost_frame_is_damage() {
        let chunks = [vec![("f1".into(), "one".into())], vec![("o2".into(), "two".into())], Vec::new()];
        let whole = written(FORMAT, &chunks);
        assert_eq!(BackupReader::check(&whole[..]).unwrap(), Contents { results: 1, unfinished: 1 });
        let [second, last] = [1, 2].map(|count| written(FORMAT, &chunks[..count]).len());
        let mut damaged = vec![[&whole[..], &[0]].concat(), [&whole[..second], &whole[last..]].concat()];
        damaged.extend((0..whole.len()).map(|length| whole[..length].to_vec()));
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            damaged.push(flipped);
        }
        damaged.iter().for_each(|file| assert!(refusal(file).starts_with("it is damaged"), "{file:?}"));
    }

    #[test]
    fn the_layout_that_users_have_is_read() {
        let parts: [&[u8]; 3] = [b"\x01\0\0\0\x04", b"\x05\0\0\0\x01\x01f\x01v", b"\x01\0\0\0\0"];
        let mut file = b"hopstep backup\n".to_vec();
        for last in 0..parts.len() {
            file.extend(parts[last]);
            file.extend(xxhash_rust::xxh3::xxh3_128(&parts[..=last].concat()).to_le_bytes());
        }
        assert_eq!(BackupReader::check(&file[..]).unwrap(), Contents { results: 1, unfinished: 0 });
    }

    #[test]
    fn a_later_format_is_refused_by_number() {
        assert!(refusal(&written(99, &[Vec::new()])).starts_with("it has format 99"));
    }
}
