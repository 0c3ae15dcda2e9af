"""The S3 service of a cluster: one deployment of MinIO or SeaweedFS, with an endpoint on each machine of --stores."""

import argparse
import json
import subprocess

from .workspace import Process, Workspace

BUCKET_NAME = "contents"
ACCESS_KEY_ID = "benchmark"
PORTS_PER_STORE = 8


def get_store_port(series: argparse.Namespace, store_index: int) -> int:
    """Returns that of the endpoint. The machine's other ports follow it."""
    return int(series.base_port) - PORTS_PER_STORE * (store_index + 1)


def list_store_addresses(series: argparse.Namespace) -> list[str]:
    return [f"{host}:{get_store_port(series, index)}" for index, host in enumerate(series.stores)]


def get_store_location(series: argparse.Namespace) -> str:
    return f"http://{','.join(list_store_addresses(series))}/{BUCKET_NAME}"


def send_request(secret_key: str, method: str, url: str) -> bool:
    """Returns whether the request succeeded."""
    command = ["curl", "--silent", "--fail", "--max-time", "5", "--output", "/dev/null", "--config", "-"]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    credentials = f'user = "{ACCESS_KEY_ID}:{secret_key}"'
    return subprocess.run([*command, "--request", method, url], input=credentials, text=True).returncode == 0


def start_minio(workspace: Workspace, store_index: int, drive_paths: list[str], secret_key: str) -> Process:
    addresses = list_store_addresses(workspace.series)
    environment = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": secret_key}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
    drives = drive_paths
    if len(addresses) > 1:
        # Each object is mirrored on two machines. By default, up to 16 would take part in each request.
        environment["MINIO_ERASURE_SET_DRIVE_COUNT"] = "2"
        drives = [f"http://{address}{path}" for address, path in zip(addresses, drive_paths)]
    flags = ["--address", addresses[store_index], "--certs-dir", workspace.directory, *drives]
    command = [workspace.series.minio.resolve(), "server", *flags]
    return workspace.start_process("store", command, environment=environment)


def start_seaweed(workspace: Workspace, store_index: int, secret_key: str) -> Process:
    """Each machine runs a volume server and a gateway, and the first also the master and the filer. An object has one
    copy, which is not synced. Returns the gateway."""
    series, directory = workspace.series, workspace.directory
    host, port = series.stores[store_index], get_store_port(series, store_index)
    # By default, a bucket is written to 7 volumes at a time, which would leave most machines idle.
    environment = {"WEED_MASTER_VOLUME_GROWTH_COPY_1": str(4 * len(series.stores))}

    def start_role(role: str, port_offset: int, *flags: str) -> Process:
        flags += (f"-ip.bind={host}", f"-port={port + port_offset}", f"-port.grpc={port + port_offset + 1}")
        return workspace.start_process(role, [series.seaweed.resolve(), role, *flags], environment=environment)

    def get_first_address(port_offset: int) -> str:
        first_port = get_store_port(series, 0) + port_offset
        return f"{series.stores[0]}:{first_port}.{first_port + 1}"

    volume_offset, master_offset, filer_offset = 2, 4, 6
    member_flags = [f"-ip={host}", "-master=" + get_first_address(master_offset)]
    if store_index == 0:
        start_role("master", master_offset, f"-ip={host}", f"-mdir={directory}", "-peers=none", "-telemetry=false")
        start_role("filer", filer_offset, *member_flags, f"-defaultStoreDir={directory}", f"-localSocket={directory}/f")
    start_role("volume", volume_offset, *member_flags, f"-dir={directory}", "-max=64")
    config_path = directory / "s3.json"
    config_path.touch(0o600)
    identity = {"name": "admin", "credentials": [{"accessKey": ACCESS_KEY_ID, "secretKey": secret_key}]}
    config_path.write_text(json.dumps({"identities": [identity | {"actions": ["Admin"]}]}))
    flags = [f"-config={config_path}", "-filer=" + get_first_address(filer_offset), f"-localSocket={directory}/s"]
    return start_role("s3", 0, *flags, "-port.iceberg=0", "-iam=false")


def start_store_server(workspace: Workspace, store_index: int, drive_paths: list[str], secret_key: str) -> None:
    """`drive_paths` has the directory of each store machine. Returns when this endpoint serves the bucket."""
    if workspace.series.seaweed:
        process = start_seaweed(workspace, store_index, secret_key)
    else:
        process = start_minio(workspace, store_index, drive_paths, secret_key)
    bucket_url = f"http://{list_store_addresses(workspace.series)[store_index]}/{BUCKET_NAME}"
    if store_index == 0:
        workspace.wait_for_start(process, lambda: send_request(secret_key, "PUT", bucket_url))
    workspace.wait_for_start(process, lambda: send_request(secret_key, "GET", bucket_url + "?list-type=2"))
