import errno

import pytest

import fieldlock


def test_a_quota_refuses_growth_and_reports_its_usage(client, directory):
    client.set_quota(directory, file_limit=1, byte_limit=10)
    client.create(f"{directory}/a")
    client.truncate(f"{directory}/a", 7)
    client.chown(f"{directory}/a", 4242, 4343)
    with pytest.raises(OSError) as error:
        client.create(f"{directory}/b")
    assert error.value.errno == errno.EDQUOT
    client.set_quota(directory, file_limit=fieldlock.NO_LIMIT)
    expected = [fieldlock.Quota(directory, client.stat(directory).st_ino, 1, None, 7, 10, False)]
    assert client.get_quotas(f"{directory}/a") == client.list_quotas(directory) == expected
    usage = client.get_usage()
    assert usage.users[4242] == usage.groups[4343] == fieldlock.OwnerUsage(1, 7)
    client.remove_quota(directory)
    assert client.get_quotas(directory) == []
