"""The S3 service of a cluster: one MinIO deployment, with a server on each machine of --stores."""

import argparse
import subprocess

from .workspace import Workspace

BUCKET_NAME = "contents"
ACCESS_KEY_ID = "benchmark"


def list_store_addresses(series: argparse.Namespace) -> list[str]:
    return [f"{host}:{series.base_port - 1 - index}" for index, host in enumerate(series.stores)]


def get_store_location(series: argparse.Namespace) -> str:
    return f"http://{','.join(list_store_addresses(series))}/{BUCKET_NAME}"


def send_request(secret_key: str, method: str, url: str) -> bool:
    """Returns whether the request succeeded."""
    command = ["curl", "--silent", "--fail", "--max-time", "5", "--output", "/dev/null", "--config", "-"]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    credentials = f'user = "{ACCESS_KEY_ID}:{secret_key}"'
    return subprocess.run([*command, "--request", method, url], input=credentials, text=True).returncode == 0


def start_store_server(workspace: Workspace, store_index: int, drive_paths: list[str], secret_key: str) -> None:
    """`drive_paths` has the directory of each store machine. Returns when this server serves the bucket."""
    series = workspace.series
    addresses = list_store_addresses(series)
    environment = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": secret_key}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
    drives = drive_paths
    if len(addresses) > 1:
        # Each object is mirrored on two machines. By default, up to 16 would take part in each request.
        environment["MINIO_ERASURE_SET_DRIVE_COUNT"] = "2"
        drives = [f"http://{address}{path}" for address, path in zip(addresses, drive_paths)]
    address = addresses[store_index]
    command = [series.minio.resolve(), "server", "--address", address, "--certs-dir", workspace.directory, *drives]
    process = workspace.start_process("store", command, environment=environment)
    bucket_url = f"http://{address}/{BUCKET_NAME}"
    if store_index == 0:
        workspace.wait_for_start(process, lambda: send_request(secret_key, "PUT", bucket_url))
    workspace.wait_for_start(process, lambda: send_request(secret_key, "GET", bucket_url + "?list-type=2"))
