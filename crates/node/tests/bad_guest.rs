//! A guest with a good credential sends what no client would.

use std::time::Duration;

use hopstep_net::{Authority, Cluster, Event, Net, NodeAddress};
use hopstep_node::{Config, DEFAULT_RETENTION, DEFAULT_STORE_LIMIT_BYTES, Ending, Node, admin};
use hopstep_protocol::{GuestKind, Identity, Role, wire};
use tokio::net::TcpSocket;

async fn misbehave(mut bad: Net, mut good: Net) {
    let reply = bad.ask(vec![0xff; 40].into()).await;
    let refusal: Result<(), String> = wire::decode(&reply).next().unwrap().unwrap();
    assert_eq!(refusal, Err("the request is malformed".into()));

    let node = bad.gateway();
    bad.send(node, &[0xff; 40]);
    bad.flush();
    while bad.next().await != Event::Lost(node) {}

    assert_eq!(admin::group_status(&mut good).await.unwrap().voters, ["n0"]);
    assert!(std::iter::from_fn(|| good.try_next()).all(|event| event != Event::Lost(node)));
}

#[tokio::test]
async fn a_malformed_batch_or_request_harms_only_its_sender() {
    let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::create().unwrap());
    let credential = |role| authority.issue(&Identity { user: "test".into(), role }).unwrap();
    let port = TcpSocket::new_v4().unwrap();
    port.set_reuseaddr(true).unwrap();
    port.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = port.local_addr().unwrap().to_string();
    let node = Node::open(Config {
        never_votes: false,
        max_hold: None,
        zone: Default::default(),
        resources: Default::default(),
        name: "n0".into(),
        listen: address.clone(),
        advertise: None,
        join: Vec::new(),
        found: true,
        is_first_start: true,
        config_dir: None,
        keys: Vec::new(),
        cluster_file: None,
        lists_all: true,
        accept_data_loss: None,
        output: None,
        data_dir: folder.path().to_owned(),
        slots: 1,
        credential: credential(Role::Node),
        memory: None,
        metrics: None,
        retention: DEFAULT_RETENTION,
        store_limit_bytes: DEFAULT_STORE_LIMIT_BYTES,
        // No task runs here, so the fork server may end at once.
        python: "true".into(),
    });
    let cluster = Cluster {
        nodes: vec![NodeAddress { name: "n0".into(), address }],
        credential: "".into(),
        ..Cluster::default()
    };
    let engineer = credential(Role::Engineer);
    let guest = async || Net::guest(&cluster, &engineer, GuestKind::Client, None).await.unwrap();
    let guests = async {
        misbehave(guest().await, guest().await).await;
        Ending::Left
    };
    let life = tokio::time::timeout(
        Duration::from_secs(60),
        node.unwrap().run(std::future::pending::<()>(), guests, || {}),
    );
    assert_eq!(life.await.unwrap().unwrap(), Ending::Left);
}
