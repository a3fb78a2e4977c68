# A database password appeared in errors

Found by an independent tester (a model).

**How it showed.** A connection string or a URL without its scheme in `--store`, or a URL given to another option, was printed with its password.

**Cause.** Only values that were recognized as a URL were kept out of errors.

**Fix.** An invalid `--store` is never quoted. The errors of all commands omit what follows `password=`, and the password of `user:password@host`.

**Cost.** An error ends at `password=`.

**Test.** `NodeSettingsTest.omitsDatabasePasswordFromError`.
