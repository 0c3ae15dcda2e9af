# Can damage reach an assertion of RocksDB?

The project recorded that as a guess, after [two such cases](store-damage.md#what-else-one-bit-did) that preceded the page checksums. It was not reproduced.

RocksDB parses no byte of a table that was not verified first. Each read checks the page checksums (`TableFile::read_verified`). A table without them is parsed whole by `find_table_damage` before RocksDB
opens it. The one case that passes both, [a foreign block](bug-foreign-block-without-page-checksums.md), is well-formed and in key order. The manifest's records have checksums of their own, and nothing reads the options file.

`FIELDLOCK_FIRST_SEED=77 FIELDLOCK_FLIPS_PER_FILE=200 storage_test --gtest_filter='*EachReadIs*'` flipped 14,600 bits in every kind of file of a store, without an abort or a wrong answer.
