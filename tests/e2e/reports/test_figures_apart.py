"""Each figure owns its axes, and slowdowns share a panel only if they share their ideals."""
from xml.etree import ElementTree

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from harness import Output, wait_until
from reports.test_paper_figures import drawn, table
from reports.test_report import report_in_browser
from reports.test_report_figures import figure, part_of
from reports.test_report_page import one_flow, texts
from reports.test_sweep_figures import LOAD, swept


def saved_texts(page, title, folder):
    figure(page, title).find_element(By.XPATH, "..//button[text()='Save as SVG']").click()
    file, = wait_until(lambda: [path for path in folder.glob("*.svg") if path.stat().st_size])
    found = list(ElementTree.parse(file).getroot().itertext())
    file.unlink()
    return found


def pointer_on(page, title):
    area = figure(page, title).find_element(By.CSS_SELECTOR, ".nsewdrag")
    page.execute_script("arguments[0].scrollIntoView({block: 'center'})", area)
    return ActionChains(page).move_to_element_with_offset(area, -60, -60)


def test_a_zoom_leaves_the_neighbour_whole_and_the_legend_leaves_the_axes(lab):
    sweep = swept(lab, "sweep", "traffic.load=0.2,0.4,0.6", "switch.port_buffer=30kB,1MB", traffic=LOAD)
    mean, tail = (f"{name} slowdown against traffic.load, background" for name in ("Mean", "99th-percentile"))
    with report_in_browser([Output(sweep)], lab.path) as page:
        before, whole = saved_texts(page, tail, lab.path), part_of(page, mean, "_fullLayout.xaxis.range")
        held = pointer_on(page, mean).click_and_hold()
        held.move_by_offset(50, 50).move_by_offset(70, 70).release().perform()
        wait_until(lambda: part_of(page, mean, "_fullLayout.xaxis.range") != whole)
        assert saved_texts(page, tail, lab.path) == before

        ticks, span = texts(page, tail, ".ytick text"), part_of(page, tail, "_fullLayout.yaxis.range")
        page.execute_script("arguments[0].on('plotly_doubleclick', () => window.clicked = true)",
                            figure(page, tail))
        wait_until(lambda: pointer_on(page, tail).double_click().perform() or
                   page.execute_script("return window.clicked"))
        figure(page, tail).find_element(By.CSS_SELECTOR, ".legendtoggle").click()
        wait_until(lambda: part_of(page, tail, "data[0].visible") == "legendonly")
        assert texts(page, tail, ".ytick text") == ticks
        assert part_of(page, tail, "_fullLayout.yaxis.range") == span


@pytest.mark.parametrize("rival, panels", [
    ({"switch": {"port_buffer": "2MB"}}, set()),
    ({"host": {"rdma": {"transport": "swift"}}},
     {"ideals with 0 ns in the hosts", "ideals with 1000 ns in the hosts"}),
    ({"topology": {"mtu": 1500}}, {"ideals with an MTU of 4200", "ideals with an MTU of 1500"})])
def test_rivals_with_other_ideals_are_drawn_apart(lab, rival, panels):
    settings = one_flow(lab, variants={"a": {"stop": "1s"}, "b": rival})
    files = list(drawn(lab, *(lab.run(settings, "--set", f"variant={name}").path for name in "ab"))
                 .rglob("mean-slowdown*.csv"))
    assert any("against" in file.name for file in files) and any("against" not in file.name for file in files)
    for file in files:
        assert set(table(file).get("panel", [])) == panels
