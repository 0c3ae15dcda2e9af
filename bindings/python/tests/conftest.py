"""The tests need a local cluster of their own in $FIELDLOCK_CONFIG, because some pause its servers."""

import uuid

import pytest

import fieldlock


@pytest.fixture
def client():
    with fieldlock.Client(uid=0, gid=0) as session:
        yield session


@pytest.fixture
def other_client():
    with fieldlock.Client(uid=0, gid=0) as session:
        yield session


@pytest.fixture
def directory(client):
    path = f"/{uuid.uuid4()}"
    client.mkdir(path)
    return path
