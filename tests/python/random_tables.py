"""Seeded Arrow tables and Polars frames with nested, sliced and empty data."""

import bisect
import datetime
import decimal
import itertools
import math
import struct

import polars as pl
import pyarrow as pa

EXCLUDED_TEXT = "EXCLUDED"
NUMBERS = [0, 1, -7, 100]
FLOATS = [0.0, -0.0, 1.5, math.nan, math.inf]
TEXTS = ["", "a", "twelve bytes", "thirteen bytes é", "x" * 70]
TEXT_TYPES = [pa.string(), pa.large_string(), pa.binary(), pa.string_view(), pa.binary_view()]
ARROW_VALUES = {
    **dict.fromkeys([pa.int8(), pa.int64(), pa.date32(), pa.timestamp("us", "UTC"), pa.duration("ms")], NUMBERS),
    **dict.fromkeys([pa.float32(), pa.float64()], FLOATS),
    **dict.fromkeys(TEXT_TYPES, TEXTS),
    pa.bool_(): [False, True],
    pa.null(): [None],
    pa.binary(3): [b"abc", b"\0\0\0"],
    pa.decimal128(9, 2): [decimal.Decimal("1.25"), decimal.Decimal(-3)],
}
NESTED_KINDS = [
    "list",
    "list_view",
    "fixed_size_list",
    "map",
    "struct",
    "sparse_union",
    "dense_union",
    "run_end_encoded",
    "dictionary",
    "extension",
]


def make_array(random, length, depth, excluded_kinds=()):
    """Return a slice of a longer array, whose children are slices too."""
    start, end_padding = random.choice([0, 0, 1, 9]), random.choice([0, 0, 3])
    if depth > 0:
        kind = random.choice([kind for kind in NESTED_KINDS if kind not in excluded_kinds])
        return make_nested_array(random, kind, start + length + end_padding, depth).slice(start, length)
    data_type = random.choice(list(ARROW_VALUES))
    values = random.choices(ARROW_VALUES[data_type] + [None] * random.randrange(2), k=length)
    padding = [EXCLUDED_TEXT * 2 if data_type in TEXT_TYPES else ARROW_VALUES[data_type][-1]]
    return pa.array(padding * start + values + padding * end_padding, data_type).slice(start, length)


def make_nested_array(random, kind, length, depth):
    def make_child(child_length, *excluded_kinds):
        return make_array(random, child_length, random.randrange(depth), excluded_kinds)

    def make_integers(limit, count=length):
        return [random.randrange(limit) for _ in range(count)]

    mask = random.choice([None, pa.array([value == 0 for value in make_integers(4)], pa.bool_())])
    child_length = random.choice([0, 1, 12])
    offsets = sorted(make_integers(child_length + 1, length + 1))
    if kind == "list":
        array_class = random.choice([pa.ListArray, pa.LargeListArray])
        return array_class.from_arrays(offsets, make_child(child_length), mask=mask)
    if kind == "list_view":
        starts = make_integers(child_length + 1)
        sizes = [random.randint(0, min(2, child_length - start)) for start in starts]
        array_class = random.choice([pa.ListViewArray, pa.LargeListViewArray])
        return array_class.from_arrays(starts, sizes, make_child(child_length), mask=mask)
    if kind == "fixed_size_list":
        size = random.randint(1, 3)
        return pa.FixedSizeListArray.from_arrays(make_child(length * size), size, mask=mask)
    if kind == "map":
        return pa.MapArray.from_arrays(offsets, pa.array(range(child_length), pa.int16()), make_child(child_length))
    if kind == "struct":
        return pa.StructArray.from_arrays([make_child(length), make_child(length)], ["a", "b"], mask=mask)
    if kind in ("sparse_union", "dense_union"):
        codes = pa.array(random.choices([2, 5], k=length), pa.int8())
        if kind == "sparse_union":
            return pa.UnionArray.from_sparse(codes, [make_child(length), make_child(length)], type_codes=[2, 5])
        indices = pa.array(sorted(make_integers(12)), pa.int32())
        return pa.UnionArray.from_dense(codes, indices, [make_child(12), make_child(12)], type_codes=[2, 5])
    if kind == "run_end_encoded":
        run_ends = pa.array(sorted({*make_integers(length + 1, 4), length} - {0}), pa.int16())
        values = make_child(len(run_ends), kind)
        data_type = pa.run_end_encoded(run_ends.type, values.type)
        return pa.Array.from_buffers(data_type, length, [None], children=[run_ends, values])
    if kind == "dictionary":
        indices = pa.array(random.choices([*range(child_length), None], k=length), pa.int8())
        entries = make_child(child_length, kind, "extension")
        return pa.DictionaryArray.from_arrays(indices, entries, ordered=random.random() < 0.5)
    # Older versions of pyarrow cannot write an extension type whose storage has no validity bitmap.
    storage = make_child(length, kind, "sparse_union", "dense_union", "run_end_encoded")
    if pa.types.is_null(storage.type):
        return storage
    return pa.ExtensionArray.from_storage(pa.opaque(storage.type, "type", "vendor"), storage)


def make_table(random):
    """The columns have different chunk boundaries, and empty chunks."""
    row_count = random.choice([0, 1, 5, 20])
    columns = {}
    for name in "abc":
        array = make_array(random, row_count, random.randrange(4))
        boundaries = sorted([0, row_count, *random.choices(range(row_count + 1), k=random.randrange(3))])
        columns[name] = pa.chunked_array([array[start:end] for start, end in itertools.pairwise(boundaries)])
    return pa.table(columns, metadata={"source": "test"})


def decode_value(array, index):
    """Unlike to_pylist in older versions of pyarrow, this is correct for a slice of a sparse union."""
    data_type = array.type
    if isinstance(data_type, pa.BaseExtensionType):
        return decode_value(array.storage, index)
    if pa.types.is_union(data_type):
        type_code = array.buffers()[1][array.offset + index]
        if data_type.mode == "dense":
            (index,) = struct.unpack_from("i", array.buffers()[2], 4 * (array.offset + index))
        return type_code, decode_value(array.field(data_type.type_codes.index(type_code)), index)
    if pa.types.is_run_end_encoded(data_type):
        return decode_value(array.values, bisect.bisect_right(array.run_ends.to_pylist(), array.offset + index))
    scalar = array[index]
    if not scalar.is_valid:
        return None
    if pa.types.is_dictionary(data_type):
        return decode_value(array.dictionary, array.indices[index].as_py())
    if pa.types.is_struct(data_type):
        return {field.name: decode_value(array.field(field.name), index) for field in data_type}
    return decode_values(scalar.values) if data_type.num_fields else scalar.as_py()


def decode_values(array):
    return [decode_value(array, index) for index in range(len(array))]


def format_table(table):
    """Return a text that also distinguishes NaN and -0.0."""
    return repr([[value for chunk in column.chunks for value in decode_values(chunk)] for column in table.columns])


POLARS_VALUES = [
    (pl.Int32, NUMBERS),
    (pl.Float64, FLOATS),
    (pl.Boolean, [False, True]),
    (pl.Date, [datetime.date(2020, 1, 1), datetime.date(1960, 2, 3)]),
    *((dtype, TEXTS) for dtype in (pl.String, pl.Categorical, pl.Enum(TEXTS))),
]


def make_polars_dtype(random, depth):
    """Return a dtype and a function that returns a value of it."""
    if depth == 0:
        dtype, values = random.choice(POLARS_VALUES)
        return dtype, lambda: random.choice([*values, None])
    dtype, make_value = make_polars_dtype(random, depth - 1)
    return random.choice(
        [
            (pl.List(dtype), lambda: random.choice([None, [], [], [make_value(), make_value()]])),
            (pl.Struct({"x": dtype}), lambda: {"x": make_value()}),
            (pl.Array(dtype, 2), lambda: [make_value(), make_value()]),
        ]
    )


def make_polars_frame(random):
    dtypes = {name: make_polars_dtype(random, random.randrange(3)) for name in "abc"}
    parts = [
        pl.DataFrame([pl.Series(name, [make() for _ in range(20)], dtype) for name, (dtype, make) in dtypes.items()])
        for _ in range(2)
    ]
    frame = pl.concat(parts).with_row_index()
    indices = random.choices(range(40), k=random.randrange(4))
    positions = pl.DataFrame({"index": indices}, {"index": pl.UInt32})
    return random.choice(
        [
            frame.slice(random.randrange(40), random.choice([0, 1, 10])),
            frame.filter(pl.col("index").is_in(indices)),
            frame.sample(len(indices), seed=random.randrange(1000)),
            positions.join(frame, on="index", how="left", maintain_order="left"),
        ]
    )
