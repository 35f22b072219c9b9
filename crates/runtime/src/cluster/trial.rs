//! Switches for one experiment, read from the environment.

/// The number in the environment variable, or else the default.
#[macro_export]
macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default)
        });
        *VALUE
    }};
}
