"""What a pickled Dataset or DatasetSnapshot calls when it is loaded."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from coblob import Client, Dataset, DatasetSnapshot
    from coblob._options import Key


def restore_dataset(client: Client, name: Key, count: int | None, interval: float | None, subscribe: bool) -> Dataset:
    return client.open_dataset(name, retained_generation_count=count, collection_interval=interval, subscribe=subscribe)


def restore_snapshot(client: Client, name: Key, pin: bytes, generation: int, dataset_id: int) -> DatasetSnapshot:
    return client.open_dataset(name)._restore_snapshot(pin, generation, dataset_id)
