//! Times two nodes on loopback, each on its own thread: `cargo run --release -p hopstep-net --example speed`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hopstep_net::{Authority, Event, Listener, Net, dial};
use hopstep_protocol::{Identity, Member, PeerId, Role, wire};

const NEAR: PeerId = PeerId(1);
const FAR: PeerId = PeerId(2);
const HANDSHAKES: u32 = 200;
const RUN_FOR: Duration = Duration::from_secs(2);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let credential = Authority::create()?.issue(&Identity { user: "node".into(), role: Role::Node })?;
    let (near, _) = Listener::bind("127.0.0.1:0", &credential)?;
    let (far, _) = Listener::bind("127.0.0.1:0", &credential)?;
    let (name, address, data_dir) = ("far".into(), far.local_addr().to_string(), String::new());
    let member = Member {
        name,
        peer: FAR,
        incarnation: 1,
        address,
        slots: 1,
        pid: 0,
        data_dir,
        up: true,
        ..Member::default()
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let far_runtime = runtime()?;
    std::thread::spawn(move || far_runtime.block_on(echo(far)));
    runtime()?.block_on(async {
        let start = Instant::now();
        for _ in 0..HANDSHAKES {
            dial(&member.address, &credential).await.expect("the far node listens");
        }
        println!("a handshake: {:.2?}", start.elapsed() / HANDSHAKES);
        let mut net = Net::node(NEAR, near);
        net.set_member(&member);
        for (messages, size) in [(1, 128), (64, 128), (16, 10 << 10), (1, 100 << 20)] {
            measure(&mut net, messages, size).await;
        }
    });
    Ok(())
}

async fn echo(listener: Listener) {
    let mut net = Net::node(FAR, listener);
    loop {
        if let Event::Batch { from, bytes } = net.next().await {
            net.send(from, &bytes);
            net.flush();
        }
    }
}

async fn measure(net: &mut Net, messages: usize, size: usize) {
    let message = Bytes::from(vec![7; size]);
    let (start, mut trips) = (Instant::now(), 0);
    while start.elapsed() < RUN_FOR {
        (0..messages).for_each(|_| net.queue(FAR, &message));
        net.flush();
        let mut returned = 0;
        while returned < messages {
            if let Event::Batch { bytes, .. } = net.next().await {
                returned += wire::decode::<Bytes>(&bytes).count();
            }
        }
        trips += 1;
    }
    let micros = start.elapsed().as_secs_f64() * 1e6 / f64::from(trips);
    let megabytes = (2 * messages * size) as f64 / micros;
    println!("{messages:>3} x {size:>9} bytes: {micros:>9.1} µs a round trip, {megabytes:>5.0} MB/s");
}
