-- Gives each job one "splay" licence for each accelerator that it may get, so that
-- `splay slurm-hold` can hold it until there is power. See docs/tasks/slurm.md.
-- If you have a job_submit.lua already, copy the rest of this file into it, and call
-- add_splay_licences and update_splay_licences from your own two functions.

local LICENCE = "splay"
-- A plugin is not told the nodes' accelerators, so they are read from slurm.conf, which is beside this file.
local DIRECTORY = debug.getinfo(1, "S").source:match("^@(.*/)") or "/etc/slurm/"

-- given returns a number of the request, or nil if the user left it out.
local function given(count)
	if count and count > 0 and count ~= slurm.NO_VAL and count ~= slurm.NO_VAL16 and count ~= slurm.NO_VAL16 + 1 then
		return count
	end
end

-- gpus counts a list such as "gres:gpu:a100:4,gres/gpu=2,gres:nic:1". In a request Slurm adds up the
-- models, and takes the same one named twice, or a count with no model, for the same accelerators.
local function gpus(list)
	local models, sum = {}, 0
	for item in (list or ""):gmatch("[^,]+") do
		local rest = item:gsub("^gres[:/]", ""):match("^gpu(.*)")
		if rest == "" or rest and rest:match("^[:=]") then
			local model, count = rest:match("^(.*)[:=](%d+)$")
			model = model or rest
			models[model] = math.max(models[model] or 0, tonumber(count) or 1)
		end
	end
	for model, count in pairs(models) do
		sum = sum + (model ~= "" and count or 0)
	end
	return math.max(sum, models[""] or 0)
end

-- each_host calls visit with each name in a list such as "a[01-03,7],b".
local function each_host(list, visit)
	local plain = list:gsub("%b[]", function(ranges) return (ranges:gsub(",", ";")) end)
	for name in plain:gmatch("[^,]+") do
		local before, ranges, after = name:match("^(.-)%[(.-)%](.*)$")
		if not ranges then
			visit(name)
		end
		for from, to in (ranges or ""):gmatch("(%d+)%-?(%d*)") do
			for i = tonumber(from), tonumber(to) or tonumber(from) do
				each_host(before .. string.format("%0" .. #from .. "d", i) .. after, visit)
			end
		end
	end
end

-- read_nodes notes the accelerators of each node in a file of Slurm's configuration, and in those that it includes.
local function read_nodes(path, nodes)
	local file = io.open(path:match("^/") and path or DIRECTORY .. path)
	if not file then
		return slurm.log_info("splay: cannot read %s, so a job that takes its nodes whole may get too few licences", path)
	end
	local text = file:read("*a") or ""
	file:close()
	for line in text:gsub("#[^\n]*", ""):gsub("\\%s*\n", " "):gmatch("[^\n]+") do
		local lower = line:lower():gsub('"', "")
		local names, gres = lower:match("^%s*nodename=(%S+)"), lower:match("%sgres=(%S+)")
		if lower:match("^%s*include%s") then
			read_nodes(line:match("^%s*%S+%s+(%S*)"), nodes)
		elseif names then
			each_host(names, function(name) nodes[name] = gres and gpus(gres) or nodes.default or 0 end)
		end
	end
end

-- hardware returns the most accelerators on one of a list of nodes, and the sum on all. It keeps what it has read for a minute.
local known = { at = 0 }
local function hardware(list)
	if math.abs(os.time() - known.at) >= 60 then
		known = { at = os.time(), nodes = {}, lists = {} }
		read_nodes("slurm.conf", known.nodes)
	end
	if not known.lists[list] then
		local most, sum = 0, 0
		each_host(list:lower(), function(name)
			most, sum = math.max(most, known.nodes[name] or 0), sum + (known.nodes[name] or 0)
		end)
		known.lists[list] = { most, sum }
	end
	return known.lists[list][1], known.lists[list][2]
end

-- most_in returns the most accelerators that a job may get in a partition, and the most on one of its nodes.
local function most_in(partition, job)
	local on_node, in_all = hardware(partition.nodes or "")
	local per_node, tasks = given(job.ntasks_per_node), given(job.num_tasks)
	local nodes = given(job.max_nodes)
	if not nodes then
		local named = 0
		each_host(job.req_nodes or "", function() named = named + 1 end)
		nodes = math.max(1, named, given(job.min_nodes) or 1, tasks and per_node and math.ceil(tasks / per_node) or 1)
	end
	local count = math.max(gpus(job.tres_per_job), (tasks or nodes * (per_node or 1)) * gpus(job.tres_per_task))
	if given(job.ntasks_per_tres) then
		count = math.max(count, math.ceil((tasks or 1) / job.ntasks_per_tres))
	end
	if not given(job.max_nodes) then -- Slurm chooses, and takes at least as many as hold the job's processors and accelerators
		local cpus = math.max(given(job.min_cpus) or 1, (tasks or 1) * (given(job.cpus_per_task) or 1))
		nodes = math.max(nodes, given(partition.total_cpus) and math.ceil(cpus * partition.total_nodes / partition.total_cpus) or 1,
			on_node > 0 and math.ceil(count / on_node) or 1)
	end
	nodes = math.min(nodes, given(partition.total_nodes) or nodes)
	count = math.max(count, nodes * gpus(job.tres_per_node), nodes * (given(job.sockets_per_node) or 1) * gpus(job.tres_per_socket))
	if job.shared == slurm.JOB_SHARED_NONE or partition.max_share == 0 then -- it gets all that its nodes have
		count = math.max(count, math.min(nodes * on_node, in_all))
	end
	return count, on_node
end

local function most_gpus(job, partitions)
	local count, on_node
	for name, partition in pairs(partitions or {}) do
		if job.partition and ("," .. job.partition .. ","):find("," .. name .. ",", 1, true) or not job.partition and partition.flag_default == 1 then
			local here, on_each = most_in(partition, job)
			count, on_node = math.max(count or 0, here), math.max(on_node or 0, on_each)
		end
	end
	return count or most_in({}, job), on_node or 0
end

-- split returns how many of splay's licences a list has, and its other items.
local function split(list)
	local count, others = 0, {}
	for item in (list or ""):gmatch("[^,;]+") do
		if item:match("^[^:*]*") == LICENCE then
			count = count + (tonumber(item:match("%d+$")) or 1)
		else
			table.insert(others, item)
		end
	end
	return count, others
end

local function set_licences(job, list, count)
	local had, licences = split(list)
	-- Slurm refuses a list that has both "," and "|", so a job that asks for one licence or another is not held.
	if count == 0 and had == 0 or (list or ""):find("|", 1, true) then
		return
	end
	if count > 0 then
		table.insert(licences, 1, string.format("%s:%d", LICENCE, count))
	end
	job.licenses = table.concat(licences, ",")
end

-- MAY_SHRINK is the AdminComment of a job on a fixed number of nodes that would fit on fewer. Its record does not show that.
local MAY_SHRINK = "splay-may-shrink"

local function add_splay_licences(job, partitions)
	local count = most_gpus(job, partitions)
	set_licences(job, job.licenses, count)
	if count > 0 and (given(job.min_nodes) or 1) > 1 and job.min_nodes == job.max_nodes and not job.admin_comment
		and not (given(job.num_tasks) or given(job.ntasks_per_node) or job.tres_per_job or job.req_nodes) then
		job.admin_comment = MAY_SHRINK
	end
end

-- update_splay_licences counts again when a job that waits is changed.
local function update_splay_licences(change, job, partitions)
	-- Only an administrator may set that comment, as slurm-hold does when it changes a job's licences.
	if job.job_state % 256 ~= 0 or change.admin_comment then
		return
	end
	-- "NumNodes=1" would leave a job of 3 nodes the range 1-3, and the licences of 3. Here it means what "sbatch -N 1" does.
	if given(change.min_nodes) and not given(change.max_nodes) and change.min_nodes < job.min_nodes and job.min_nodes == job.max_nodes
		and (job.admin_comment or ""):find(MAY_SHRINK, 1, true) then
		change.max_nodes = change.min_nodes
	end
	local had = split(job.licenses)
	local before, after, changed = {}, {}, change.licenses ~= nil
	for _, field in ipairs({ "partition", "tres_per_job", "tres_per_node", "tres_per_socket", "tres_per_task", "min_nodes", "max_nodes", "min_cpus" }) do
		before[field] = job[field]
	end
	before.num_tasks = gpus(job.tres_per_task) > 0 and math.ceil(had / gpus(job.tres_per_task)) or nil
	for _, field in ipairs({ "partition", "tres_per_job", "tres_per_node", "tres_per_socket", "tres_per_task", "min_nodes", "max_nodes", "min_cpus",
		"num_tasks", "ntasks_per_node", "cpus_per_task", "sockets_per_node", "shared", "req_nodes", "pn_min_cpus" }) do
		local value = change[field]
		if type(value) == "number" and not (field == "shared" and value == slurm.JOB_SHARED_NONE) then
			value = given(value)
		end
		after[field], changed = value or before[field], changed or value ~= nil
	end
	if not changed then
		return
	end
	-- Slurm keeps the accelerators that it counted for the tasks at first, and gives each node a task.
	if before.num_tasks then
		after.num_tasks = math.max(after.num_tasks, before.num_tasks, given(after.min_nodes) or 1)
	end
	-- A job with no limit on its nodes may have named them, which its record does not show.
	if not given(after.max_nodes) then
		after.min_nodes = math.max(after.min_nodes or 1, before.min_nodes or 1)
	end
	local function nodes(request)
		local named = 0
		each_host(request.req_nodes or "", function() named = named + 1 end)
		return math.max(given(request.max_nodes) or 1, given(request.min_nodes) or 1, named)
	end
	-- Slurm fills the processors that a node must have with tasks.
	if after.pn_min_cpus and before.num_tasks then
		after.num_tasks = math.max(after.num_tasks, math.ceil(before.num_tasks * after.pn_min_cpus * nodes(after) / (given(before.min_cpus) or 1)))
	end
	local shown, count, on_node = most_gpus(before, partitions), most_gpus(after, partitions)
	-- A job's record does not show all that it asked for, such as whole nodes. What is hidden grows with the job,
	-- up to all that its nodes have. Without a limit on those, it may have one for each processor or accelerator.
	if had > shown then
		local tasks = before.num_tasks or given(before.min_cpus) or 1
		local hidden = math.ceil(had * math.max(1, nodes(after) / nodes(before), (after.num_tasks or 0) / tasks, shown > 0 and count / shown or 1))
		local widest = given(after.max_nodes) or math.max(nodes(after), given(after.min_cpus) or 1, after.num_tasks or 1, gpus(after.tres_per_job))
		if on_node > 0 then
			hidden = math.min(hidden, math.max(widest * on_node, given(after.max_nodes) and 0 or had))
		end
		count = math.max(count, hidden)
	end
	set_licences(change, change.licenses or job.licenses, count)
end

function slurm_job_submit(job, partitions)
	add_splay_licences(job, partitions)
	return slurm.SUCCESS
end

function slurm_job_modify(change, job, partitions)
	update_splay_licences(change, job, partitions)
	return slurm.SUCCESS
end
