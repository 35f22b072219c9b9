"""A task runtime whose debugger steps across machines."""
