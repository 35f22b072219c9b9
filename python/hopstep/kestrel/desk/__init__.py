"""The booking desk's own code. The demo copies it to a folder, as a checkout that one can edit."""
