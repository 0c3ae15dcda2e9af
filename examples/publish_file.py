"""Publishes an empty file in /example under the name given, and counts it in an xattr of the directory."""

import sys

import fieldlock

COUNTER_NAME = "user.file_count"


def increment_counter(client: fieldlock.Client, directory: str) -> int:
    with client.lock(directory, fieldlock.Groups.XATTR):
        is_first = COUNTER_NAME not in client.listxattr(directory)
        count = 1 if is_first else int(client.getxattr(directory, COUNTER_NAME)) + 1
        # This raises LockLostError if another session has taken the lock since the read.
        client.setxattr(directory, COUNTER_NAME, str(count).encode())
    return count


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit("Usage: publish_file.py CLIENT_TOML NAME")
    path = f"/example/{sys.argv[2]}"
    with fieldlock.Client(sys.argv[1], uid=0, gid=0) as client:
        client.makedirs("/example", exist_ok=True)
        inode = client.create(f"{path}.tmp")
        client.chmod(inode, 0o640)
        client.rename(f"{path}.tmp", path)
        print(f"Published {path} as file {increment_counter(client, '/example')}")


if __name__ == "__main__":
    main()
