package content

import "os"

// compressionVariant selects a design that journal/compression-timing.md compares with the default. It is
// only for measurements: "after" compresses after the acknowledgement, "inline" never spools, and "spool"
// also spools incompressible blocks.
var compressionVariant = os.Getenv("DEDUPVOL_COMPRESSION_VARIANT")
