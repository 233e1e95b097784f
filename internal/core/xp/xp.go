package xp

import "os"

func On(n string) bool { return os.Getenv(n) != "" || os.Getenv("ALL") != "" }

var RF, RC, OB, LA, DW, MT = On("RF"), On("RC"), On("OB"), On("LA"), On("DW"), os.Getenv("MT") != ""
