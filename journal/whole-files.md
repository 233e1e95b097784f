# Whole files or chunks

A rebuilt binary differs from its predecessor, so deduplication of whole files stores it again. Content-defined chunks would share
the unchanged parts. They were compared while the store was designed. The scripts of that comparison are not in this repository.

| Data | Saved by chunks, beyond whole files and zstd |
|---|---|
| Rebuilt binaries and packages | 2 to 38% |
| A build in which only a constant changed | 99% |
| Gzip layers | Nothing |

Chunks needed 150 times the index entries. We kept whole files.
