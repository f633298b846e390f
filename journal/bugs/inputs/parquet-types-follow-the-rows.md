# Two Parquet files of one job can differ in a field's type

**Found by** a model that tested connectors.

**Still open.** Two modules with one description can print `1` for the first document, and `0.5` or `"a"` for the second. A file that is written between the two is the same for both, so no type suits both later files.
Text for every field would, but ends typed columns. Only a module that declares its types could settle it, which is a new interface.
