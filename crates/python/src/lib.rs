//! The Python extension: task API and worker loop.
