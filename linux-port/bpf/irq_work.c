// SPDX-License-Identifier: GPL-2.0-only
/*
 * The interrupt that a CPU sends to itself. By it a ring buffer wakes its reader, and a map that allocates as it goes
 * refills its cache. Without it Linux would leave both to the next tick.
 */
#include <linux/hardirq.h>
#include <linux/irq_work.h>

bool library_irq_work_is_raised;
EXPORT_SYMBOL(library_irq_work_is_raised);

void library_take_irq_work(void)
{
	library_irqs_enabled = 0;
	__irq_enter_raw();
	while (library_irq_work_is_raised) {
		library_irq_work_is_raised = false;
		irq_work_run();
	}
	__irq_exit_raw();
	library_irqs_enabled = 1;
}
EXPORT_SYMBOL(library_take_irq_work);

void arch_irq_work_raise(void)
{
	library_irq_work_is_raised = true;
	if (!irqs_disabled())
		library_take_irq_work();
}
