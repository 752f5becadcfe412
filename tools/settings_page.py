#!/usr/bin/python3
"""Prints docs/settings.md, from the schema. Each part of the schema that has a title gets a table."""
import json
import re
from pathlib import Path
from typing import Any, Iterator

Schema = dict[str, Any]

ROOT: Schema = json.loads((Path(__file__).parent.parent / "docs/experiment.schema.json").read_text())
# These repeat keys that are listed elsewhere: as their descriptions say.
REPEATS = re.compile(r"overrides|by_rate|tor|aggregation|core")
INTRODUCTION = """# All settings

These are the keys of [an experiment](experiment.md).
The page is made from [the schema](experiment.schema.json)."""


def resolved(schema: Schema) -> Schema:
    if "$ref" not in schema:
        return schema
    target = ROOT
    for step in schema["$ref"].split("/")[1:]:
        target = target[int(step) if step.isdigit() else step]
    return {**resolved(target), **{key: value for key, value in schema.items() if key != "$ref"}}


def map_form(schema: Schema) -> Schema:
    """The form of a setting, or of its items, that has keys of its own. Empty if there is none."""
    schema = resolved(schema)
    if "properties" in schema:
        return schema
    forms = [schema["items"]] if "items" in schema else schema.get("anyOf", [])
    return next(filter(None, map(map_form, forms)), {})


def code(value: Any) -> str:
    return f"`{value if isinstance(value, str) else json.dumps(value)}`"


class Page:
    def __init__(self) -> None:
        self.sections = [ROOT]
        self.listed: list[Schema] = []

    def rows(self, keys: Schema, prefix: str) -> Iterator[str]:
        for key, schema in keys.items():
            schema, form = resolved(schema), {} if REPEATS.fullmatch(key) else map_form(schema)
            inner = form.get("properties", {})
            meaning = schema["description"].replace("<", r"\<")
            if "title" in form:
                anchor = form["title"].lower().replace(".", "").replace(" ", "-")
                meaning, inner = f"[{meaning}](#{anchor})", {}
                if all(section["title"] != form["title"] for section in self.sections):
                    self.sections.append(form)
            elif "enum" in schema or inner and not any("description" in each for each in inner.values()):
                meaning, inner = f"{meaning}: {', '.join(map(code, schema.get('enum', inner)))}", {}
            default = code(schema["default"]) if "default" in schema else ""
            yield f"| `{prefix}{key}` | {default} | {meaning} |"
            if inner not in self.listed:
                self.listed.append(inner)
                yield from self.rows(inner, f"{prefix}{key}.")

    def lines(self) -> Iterator[str]:
        yield INTRODUCTION
        for section in self.sections:  # grows meanwhile
            yield f"\n## {section['title']}\n\n| Key | Default | Meaning |\n|---|---|---|"
            yield from self.rows(section["properties"], "")


if __name__ == "__main__":
    print("\n".join(Page().lines()))
