"""The modules of scripts/measure-cluster."""
