//! TLS links and reliable channels between peers.
