"""Runs the queries of the Grafana dashboard in a Prometheus server that scrapes a cluster."""

import contextlib
import json
import math
import re
import subprocess
import urllib.parse
import urllib.request
import uuid

from support.commands import SOURCE_DIRECTORY
from support.polling import wait_until

DASHBOARD = json.loads((SOURCE_DIRECTORY / "deploy" / "grafana-dashboard.json").read_text())
JOB_NAME = "coblob-risk"


@contextlib.contextmanager
def run_prometheus(directory, targets):
    """Yield the URL of the server's API."""
    job = {"job_name": JOB_NAME, "scrape_interval": "250ms", "static_configs": [{"targets": targets}]}
    config_path, log_path = directory / "prometheus.yml", directory / "prometheus.log"
    config_path.write_text(json.dumps({"scrape_configs": [job]}))
    options = [f"--config.file={config_path}", f"--storage.tsdb.path={directory}", "--web.listen-address=127.0.0.1:0"]
    with log_path.open("w") as log, subprocess.Popen(["prometheus", *options], stderr=log) as process:
        try:
            wait_until(lambda: "Server is ready" in log_path.read_text(), "the start of Prometheus")
            pattern = r'"Listening on" .*address=(127\.0\.0\.1:[1-9]\d*)'
            match = wait_until(lambda: re.search(pattern, log_path.read_text()), "the address of Prometheus")
            yield f"http://{match[1]}/api/v1"
        finally:
            process.kill()


def fetch_data(url, **parameters):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{url}?{urllib.parse.urlencode(parameters)}", timeout=30) as response:
        return json.load(response)["data"]


def query_panels(api_url):
    """Return the values by panel title and legend."""
    values = {}
    for panel in DASHBOARD["panels"]:
        for target in panel.get("targets", []):
            query = target["expr"].replace("$job", JOB_NAME).replace("$__rate_interval", "1m")
            results = fetch_data(f"{api_url}/query", query=query)["result"]
            legend = target.get("legendFormat", "")
            for label in re.findall(r"{{(\w+)}}", legend):
                assert all(label in result["metric"] for result in results), (query, label)
            values[panel["title"], legend] = [float(result["value"][1]) for result in results]
    return values


def test_each_query_returns_the_figures_of_a_running_cluster(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    targets = [cluster.get_node(index)["admin_url"].removeprefix("http://") for index in range(4)]
    clients = [cluster.connect(index) for index in range(3)]
    with run_prometheus(tmp_path, targets) as api_url:

        def query_under_load():
            for client in clients:
                key = uuid.uuid4().hex
                for _ in range(3):
                    client.put(key, b"value")
                    clients[0].get(key)
            values = query_panels(api_url)
            is_complete = all(series and all(map(math.isfinite, series)) for series in values.values())
            return is_complete and values["Nodes not ready", ""] == [0] and values["Reads", "hits"] > [0] and values

        values = wait_until(query_under_load, "a value of each query", timeout=60)
        assert values["Nodes", "storage"] == [4]
        assert values["Missing voters", ""] == values["Lost shards", ""] == [0]
        assert 0 < values["Write latency", "p50"][0] <= values["Write latency", "p99"][0]
        metric, label = re.findall(r"\w+", DASHBOARD["templating"]["list"][1]["query"])[1:]
        assert fetch_data(f"{api_url}/label/{label}/values", **{"match[]": metric}) == [JOB_NAME]

        def shows_failure():
            values = query_panels(api_url)
            return values["Nodes not ready", ""] == values["Missing voters", ""] == [1]

        cluster.kill_nodes(3)
        wait_until(shows_failure, "the failed node on the dashboard")
