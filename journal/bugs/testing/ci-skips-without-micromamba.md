# CI passed without testing Python, Go and Helm

Found by a reviewer (a model), by reading. Without `micromamba`, `.ci/run` printed `SKIPPED` and exited with 0.

**Fix.** It fails at its start, and always passes the programs' directories to Maven.

**Test.** None in the suites. Running the script with a `PATH` that lacks `micromamba` gives status 1.
