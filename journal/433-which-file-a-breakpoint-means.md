# An editor's breakpoint missed its file, or took a namesake

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0. Through a symlink, breakpoints in modules were verified and never stopped. In an attach, one in `rates.py` stopped the job in `sea/rates.py`.

**Cause.** Paths were compared as text, and by their last components alone.

**Fix.** Python finds a script's modules in its real folder, so the adapter names them by that, and the tracer also compares real paths. In an attach the adapter sends `checkout/./file`.
The shared tail must cover the part after the dot, and all of the module's packages. Anchoring at the import root would have failed for a checkout with a `src` folder.

**Tests.** `tests/front/test_dap_places.py`.
