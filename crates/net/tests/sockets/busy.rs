//! A node that has news on many links in every turn.

use std::future::poll_fn;
use std::task::Poll;

use hopstep_net::{Event, Listener, Net};
use hopstep_protocol::{GuestKind, PeerId, Role};
use tokio::task::yield_now;

use crate::world::{World, raise_file_limit};

/// As a node's driver does: one poll of its task, in which it reads, answers and flushes.
async fn turn(net: &mut Net, mut handle: impl FnMut(&mut Net, PeerId)) {
    poll_fn(|cx| {
        let mut event = if let Poll::Ready(first) = net.poll_next(cx) { Some(first) } else { None };
        while let Some(next) = event.take().or_else(|| net.try_next()) {
            if let Event::Batch { from, .. } = next {
                handle(net, from);
            }
        }
        net.flush();
        Poll::Ready(())
    })
    .await;
    yield_now().await;
}

async fn node_with_guests(count: usize) -> (Net, Vec<Net>) {
    raise_file_limit();
    let (mut world, [_]) = World::start(&[]).await;
    let (listener, _) = Listener::bind("127.0.0.1:0", &world.credential("node", Role::Node)).unwrap();
    world.cluster.nodes[0].address = listener.local_addr().to_string();
    let (mut node, mut guests) = (Net::node(PeerId::node(1), listener), Vec::new());
    let credential = world.credential("ada", Role::Engineer);
    while guests.len() < count {
        tokio::select! {
            guest = Net::guest(&world.cluster, &credential, GuestKind::Client, None) => guests.push(guest.unwrap()),
            () = async { loop { node.next().await; } } => {}
        }
    }
    (node, guests)
}

#[tokio::test]
async fn every_link_is_read_and_written_however_many_are_busy() {
    let (mut node, mut guests) = node_with_guests(300).await;
    let mut answers = vec![0; guests.len()];
    for _ in 0..20 {
        for (guest, answers) in guests.iter_mut().zip(&mut answers) {
            guest.queue(node.me(), &0u8);
            turn(guest, |_, _| *answers += 1).await;
        }
        turn(&mut node, |node, from| node.queue(from, &0u8)).await;
    }
    assert_eq!(answers.iter().filter(|count| **count < 10).count(), 0, "{answers:?}");
}

/// The driver handles all of it before the next ping is answered.
#[tokio::test]
async fn a_turn_reads_little_however_many_links_are_flooded() {
    let (mut node, mut guests) = node_with_guests(30).await;
    for guest in &mut guests {
        for _ in 0..200 {
            guest.send(node.me(), &[0; 1 << 10]);
            guest.flush();
        }
    }
    let mut turns = Vec::new();
    while turns.iter().sum::<usize>() < 6000 && turns.len() < 1000 {
        for guest in &mut guests {
            turn(guest, |_, _| {}).await;
        }
        let mut kib = 0;
        turn(&mut node, |_, _| kib += 1).await;
        turns.push(kib);
    }
    assert!(turns.iter().sum::<usize>() == 6000 && turns.iter().all(|kib| *kib <= 1000), "{turns:?}");
}
