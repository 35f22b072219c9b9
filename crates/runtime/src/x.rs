use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static X: [AtomicU64; 26] = [const { AtomicU64::new(0) }; 26];
static NEXT: AtomicU64 = AtomicU64::new(0);
pub fn x(c: char) -> u64 { X[c as usize - 65].load(Relaxed) }
pub fn reload(now: std::time::Duration) {
    let ms = now.as_millis() as u64;
    if ms < NEXT.load(Relaxed) { return; }
    NEXT.store(ms + 500, Relaxed);
    let text = std::env::var("X").unwrap_or_else(|_| std::fs::read_to_string("/tmp/hopx").unwrap_or_default());
    let mut all = [0; 26];
    for part in text.trim().split(',').filter(|it| it.len() > 1) { all[part.as_bytes()[0] as usize - 65] = part[1..].parse().unwrap_or(0); }
    for (a, b) in X.iter().zip(all) { a.store(b, Relaxed); }
}
