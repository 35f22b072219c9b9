//! The client against a node that only has a network, and the embedded cluster against a shell script.

use std::sync::mpsc;
use std::time::Duration;

use hopstep_client::{Client, Delivery, Embedded};
use hopstep_net::{Authority, Cluster, Event, Listener, Net, NodeAddress};
use hopstep_protocol::worker::{FromWorker, Reply, ToWorker};
use hopstep_protocol::{Identity, Member, PeerId, Role};

const PATIENCE: Duration = Duration::from_secs(10);

/// A client of a node `n0`, which runs `on_guest` once the client has connected.
fn connect(on_guest: impl Fn(&mut Net) + Send + 'static) -> (Client, mpsc::Receiver<Delivery>) {
    let (authority, folder) = (Authority::create().unwrap(), tempfile::tempdir().unwrap());
    let issue = |user: &str, role| authority.issue(&Identity { user: user.into(), role }).unwrap();
    let (listener, _) = Listener::bind("127.0.0.1:0", &issue("node", Role::Node)).unwrap();
    let (name, address, peer) = ("n0".to_owned(), listener.local_addr().to_string(), PeerId::node(1));
    let (file, credential) = (folder.path().join("cluster.json"), folder.path().join("ada.pem"));
    issue("ada", Role::Engineer).save(&credential).unwrap();
    let nodes = vec![NodeAddress { name: name.clone(), address: address.clone() }];
    Cluster { nodes, credential, ..Cluster::default() }.save(&file).unwrap();

    let member = Member {
        name,
        peer,
        incarnation: 1,
        address,
        slots: 1,
        pid: 1,
        data_dir: String::new(),
        up: true,
        ..Member::default()
    };
    std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let mut net = Net::node(peer, listener);
            net.set_member(&member);
            loop {
                if net.next().await == Event::GuestsChanged {
                    on_guest(&mut net);
                }
            }
        })
    });
    let (deliver, delivered) = mpsc::channel();
    (Client::connect(&file, None, "", move |delivery| drop(deliver.send(delivery))).unwrap(), delivered)
}

#[test]
fn every_threads_requests_are_answered_before_the_close() {
    let (client, delivered) = connect(|_| {});
    std::thread::scope(|scope| {
        for thread in 0..4 {
            let client = &client;
            scope.spawn(move || {
                for request in thread * 10_000..(thread + 1) * 10_000 {
                    assert!(client.wait_for_room(PATIENCE));
                    client.send(FromWorker::Nodes(request));
                }
            });
        }
    });
    client.close();
    let mut answered = Vec::new();
    for delivery in delivered {
        let Delivery::Messages(messages) = delivery else { panic!("{delivery:?}") };
        for message in messages {
            let ToWorker::Reply { request, reply: Reply::Nodes(nodes), .. } = message else {
                panic!("{message:?}")
            };
            assert_eq!(nodes, ["n0"]);
            answered.push(request);
        }
    }
    answered.sort_unstable();
    assert!(answered.into_iter().eq(0..40_000));
}

#[test]
fn a_revoked_client_fails_instead_of_waiting() {
    let (_client, delivered) = connect(|net| net.set_revoked(["ada".to_owned()]));
    assert!(matches!(delivered.recv_timeout(PATIENCE), Ok(Delivery::Failed(why)) if why.contains("revoked")));
}

#[test]
fn an_embedded_node_ends_when_dropped_and_leaves_nothing() {
    let script = r#"echo "$$ $*" > "$6/cluster.json"; echo serving; cat"#;
    let embedded = Embedded::start_with(&["sh", "-c", script, "sh"], Some(3)).unwrap();
    let file = embedded.cluster_file();
    let written = std::fs::read_to_string(&file).unwrap();
    let (pid, arguments) = written.split_once(' ').unwrap();
    assert!(arguments.starts_with("node --embedded --workers 3 --dir "));
    drop(embedded);
    assert!(!file.parent().unwrap().exists() && !std::path::Path::new("/proc").join(pid).exists());
}

#[test]
fn an_embedded_node_that_cannot_start_is_an_error() {
    for command in ["false", "/no/such/program"] {
        let error = Embedded::start_with(&[command], None).err().unwrap();
        assert!(error.to_string().starts_with("cannot start the embedded cluster"));
    }
}
