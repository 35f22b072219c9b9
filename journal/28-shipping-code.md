# Shipping code

Subject: Code, files and packages

**Problem.** A script's modules must reach the nodes with no packaging step, two versions of one module must never
mix, and the debugger must show the text that really runs. Each new bundle costs new workers, so it should rarely change.

**Options.** Pickling every module by value needs no files, but misses lazy imports and has no source text. Zipping the
script's folder is unbounded, and misses modules elsewhere on the path. Neither was built. The bundle is source text:
what the client has imported, then what that code names in an `import`, then other neighbours within 2 MiB. The order
is what makes a crowded folder harmless; a test hides one module among 6,000 files of 8 KB.

**When files are read.** At the first launch would be too late: the file may have been edited since its import, which
is just how two clients come to hold two versions. So `@remote` and `init` read whatever has been imported by then. A
launch only compares the size of `sys.modules`. A reload keeps that size, so `@remote` also checks its own module's
`__spec__`. A reloaded module with no remote function is noticed only at the next import.

**Stale files.** On one host the client's path exists on the node too, perhaps with other text. Seeding `linecache` with
lazy entries does not help, as it reads the disk first if the file exists, and seeding it fully would decode megabytes in
every worker. Workers wrap `linecache.updatecache` instead. A bundled package's folder gets a finder for compiled
modules only.

**A wrong guess.** I took the folder of `__main__` to be a place to import from. Under `python -m pkg.tool` it is not,
and `pkg/yaml.py` would have shadowed the installed `yaml` on the nodes (2f80922).

On a loaded host, an embedded cluster starts in 59 ms, and the first task returns 48 ms later.
