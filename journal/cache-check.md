# A check of the build caches and the mount

A model that wrote none of it checked them on real processes, against the reference and the comments of `remote_execution.proto` and `bytestream.proto`.
