//! What must hold for any bytes. The property tests below and the fuzz targets both call these.

use std::time::Duration;

use bytes::BytesMut;
use hopstep_protocol::PeerId;

use crate::cluster::Cluster;
use crate::credential::Credential;
use crate::event::Event;
use crate::frame::{self, Frame, MAX_FRAME_BYTES};
use crate::peers::Peers;

/// A link's bytes, taken apart and given to the channels. No byte is delivered twice.
pub fn link(bytes: &[u8]) {
    let (mut inbox, mut peers, mut delivered) = (BytesMut::from(bytes), Peers::new(PeerId(0)), 0);
    while let Ok(Some(frame)) = frame::take(&mut inbox, MAX_FRAME_BYTES) {
        let Ok((receipt, Some((Frame::Packet(packet), body)))) = frame::parse(frame) else { continue };
        // Only links read a receipt, so here it stands for what happens between two packets.
        let [pause, reply, watch, _] = receipt.to_le_bytes();
        peers.watch(packet.from.peer, watch % 2 == 1);
        peers.open_batch(packet.from.peer).into_iter().for_each(|batch| batch.tail.resize(reply.into(), 0));
        peers.on_packet(packet, body);
        peers.now += Duration::from_millis(100) * pause.into();
        peers.on_tick(true);
        peers.transmit(|_, _| {});
        while let Some(event) = peers.next_event() {
            delivered += if let Event::Batch { bytes, .. } = event { bytes.len() } else { 0 };
        }
    }
    assert!(delivered <= bytes.len());
}

/// A cluster file or a credential. A cluster file that is accepted names a node, and reads back the same.
pub fn file(text: &str) {
    let _ = Credential::parse(text.to_owned());
    if let Ok(cluster) = Cluster::parse(text) {
        assert!(!cluster.nodes.is_empty());
        assert_eq!(Cluster::parse(&serde_json::to_string(&cluster).unwrap()), Ok(cluster));
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::{Identity, Role};
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::{Index, select};
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::Authority;

    fn damaged(text: &str, damage: &[(Index, u8)]) -> String {
        let mut bytes = text.as_bytes().to_vec();
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        String::from_utf8_lossy(&bytes).into_owned()
    }

    #[test]
    fn an_endless_file_is_refused() {
        let path = std::path::Path::new("/dev/zero");
        for error in [Cluster::load(path).unwrap_err(), Credential::load(path).unwrap_err()] {
            assert!(error.to_string().contains("over the limit of 16 MiB"), "{error}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 1000, ..ProptestConfig::default() })]

        #[test]
        fn any_packets_are_harmless(packets in vec((any::<[u8; 4]>(), vec(select(&[0, 0, 0, 1, 1, 2][..]), 20)), 0..40)) {
            let mut bytes = Vec::new();
            for (receipt, fields) in packets {
                // The tag of a packet, and four peers.
                frame::append(&mut bytes, |bytes| bytes.extend([&receipt[..], &[0], &[1; 32], &fields].concat()));
            }
            link(&bytes);
        }

        #[test]
        fn any_damage_to_a_file_is_harmless(damage in vec((any::<Index>(), 32..127u8), 0..3)) {
            file(&damaged(r#"{"nodes": [{"name": "n0", "address": "a:1"}], "credential": "c.pem"}"#, &damage));
            let ada = Identity { user: "ada".into(), role: Role::Engineer };
            file(&damaged(&Authority::create().unwrap().issue(&ada).unwrap().text, &damage));
        }
    }
}
